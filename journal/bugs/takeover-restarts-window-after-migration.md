# After a migration, a collector's restart started the window again

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** Marking ran until the deadline, and the verdict was `tracer_unavailable`.

**Cause.** A new driver without any status took the flow for idle and the earlier origin's window for unused. The agent keeps the longest window that it is sent.

**Fix.** The flow counts as idle only once every earlier origin has reported. Until then the stored start of the window applies.

**Test.** `TestHealthyTraceLastsForItsWindow`, and the reproducer.
