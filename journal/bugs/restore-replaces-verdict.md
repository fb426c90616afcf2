# A restore replaced the verdicts of its backup

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After an older backup had been restored by mistake, restoring the newer one turned its `denied` verdicts into `store_restored`.

**Cause.** Any surviving record replaced a trace that the backup had in etcd.

**Fix.** A surviving record replaces a decided trace only if it has the same verdict and time, intact evidence and at least as many late records. Among survivors, a true verdict comes before `store_restored`, and an intact record before a damaged one.

**Test.** `TestARestoreNeverPrefersAVerdictThatARestoreCaused`, `TestARestoreTakesTheLateRecordsOfAVerdictThatItHas`, and `reproducers/operator/restore-replaces-verdict`.
