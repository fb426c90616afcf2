# The period of replies omitted the marks before a restart

**Found by** the audit's check `sample_periods`.

**Symptom.** With per-trace arming, `no_loss` counted 156 replies in a period that began 8 s after the first of them.

**Cause.** If only the last epoch of an origin with discovery packets had a report, its first mark began the period.

**Fix.** With several epochs, the first mark of any does.

**Test.** `TestPeriodOfRepliesBeginsBeforeARestartWithPerTraceArming`.
