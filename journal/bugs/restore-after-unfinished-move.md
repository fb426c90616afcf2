# A restore after an unfinished move omitted the traces on the disks

**Found by** an independent, model-run test of durability.

**How it showed.** The store was lost before the segments were uploaded, and the restore left their traces out.

**Cause.** That of [restore-bucket-ignores-disks](restore-bucket-ignores-disks.md).

**Fix.** The same.

**Test.** `TestARestoreIntoABucketSearchesEveryDisk`, and `reproducers/durability/restore-after-unfinished-move`.
