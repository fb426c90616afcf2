# A webhook missed the first verdicts after a restore

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** for traces of the first 7 s after `hoptrace restore` had returned.
- **Cause.** The lease lapsed during the restore, and its next holder started from the time of its takeover.
- **Fix.** The archive's head records the position at which the restore finished, and the webhook continues there.
- **Test.** `operator/restore-skips-webhook-verdicts`, `TestCursorFromBeforeARestoreIsReportedAndRewound`.
