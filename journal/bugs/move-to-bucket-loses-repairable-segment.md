# A move into a bucket lost a segment whose blocks all had a copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With another flipped bit on each disk, the traces were `data_loss` on two of three controllers.

**Cause.** A controller uploaded and read only its own copy.

**Fix.** That of [rolling-move-to-bucket](rolling-move-to-bucket.md).

**Test.** `TestAMoveIntoABucketJoinsTheIntactBlocksOfAllDisks`, and `reproducers/operator/move-to-bucket-loses-repairable-segment`.
