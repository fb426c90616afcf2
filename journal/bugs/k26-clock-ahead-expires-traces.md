# One clock that was ahead expired traces early

**Found by** an independent, model-run test of durability.

**How it showed.** A restore into a cluster with one clock 31 days ahead expired every trace. A takeover moved the stored clock by up to 4 minutes.

**Cause.** The stored clock started at one controller's wall clock, followed it at up to twice real time, and counted time twice at a takeover.

**Fix.** The archiver advances the clock each second by a compare-and-swap, by the monotonic time since it saw the previous value. Only differences of its values are used, so its start does not matter.

**Test.** `TestRetentionClockNeverOutrunsRealTime`, `TestAWrongClockNeitherExpiresNorKeepsTraces`, and the reproducer with and without `--takeover`.

**Cost.** Time in which no controller runs does not count, so traces are kept that much longer. One small write a second.

**Rejected.** Catching up after an outage by the majority's wall clock, which shortens the retention when most clocks are ahead.
