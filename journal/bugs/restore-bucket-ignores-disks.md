# A restore into a bucket ignored the disks

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Ten traces that all three disks had were `not_found` after a successful restore.

**Cause.** The restore listed only the configured location.

**Fix.** It lists and reads the bucket and every controller's disk. It is refused if one does not answer, or reports segments on a disk that cannot be read. It warns of damaged survivors, and of a bucket of the backup that is not configured.

**Test.** `TestARestoreIntoABucketSearchesEveryDisk`, `TestARestoreWarnsOfADamagedSurvivor`, and `reproducers/operator/restore-bucket-ignores-disks`.

**Cost.** With a bucket too, a restore needs every controller.
