# Controllers without the bucket took its segments for lost

**Found by** an independent, model-run test of durability.

**How it showed.** During a rolling move, the controllers that still lacked the flags gave `data_loss`, left traces out of lists and duplicated keys.

**Cause.** Nothing recorded where segments are.

**Fix.** The manifest lists each bucket that has been written to, in the same transaction as the segment and before a local copy is deleted. A controller that does not read all of them concludes no loss. One with a bucket also reads the others' disks, uploads the intact blocks of all copies, and deletes its copy only after it has verified all of the bucket's; it had verified only the directory. A controller stores nothing in a new bucket that has none of the segments.

**Test.** `TestAControllerWithAnotherLocationConcludesNoLoss`, `TestAMoveIntoABucketJoinsTheIntactBlocksOfAllDisks`, `TestAMoveIntoABucketReplacesACorruptObject`, and `reproducers/durability/rolling-move-to-bucket`.

**Cost.** In a rolling move, the controllers without the flags are unavailable until they get them. With an external etcd, a bucket and `--initial-cluster`, a controller opens its peer listener.
