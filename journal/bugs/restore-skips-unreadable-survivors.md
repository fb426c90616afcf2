# A restore behind a plain 404 skipped surviving segments

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** It printed `Restored`, lacked ten intact traces, and could not be repeated.

**Cause.** That of [bucket-404-hides-traces](bucket-404-hides-traces.md). A damaged survivor was also only logged.

**Fix.** The restore fails with `unavailable`, and prints a warning for a survivor that is really damaged.

**Test.** `TestTheResponseOfAProxyProvesNoLoss`, `TestARestoreWarnsOfADamagedSurvivor`, and `reproducers/operator/restore-skips-unreadable-survivors`.
