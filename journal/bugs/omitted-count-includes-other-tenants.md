# `omitted_trace_count` counted other tenants' traces

**Found by** a model-run reading of the redaction.

**Symptom.** After a loss in the archive, a limited token learned how many traces of all tenants were lost.

**Cause.** The tenants of a lost trace are unknown, so the count cannot be filtered, and it was returned whole.

**Fix.** A limited caller gets one fixed upper bound, and a notice without a number. Returning 0 would make an incomplete list look complete.

**Tests.** `TestLimitedCallerLearnsOnlyThatTracesAreOmitted`.
