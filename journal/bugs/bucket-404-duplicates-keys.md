# An index without lost traces took their keys as new

**Found by** an independent, model-run test of durability.

**How it showed.** A controller that rebuilt its index behind a plain 404 became ready after a minute, and created a second trace for each key.

**Cause.** The false loss of [bucket-404-hides-traces](bucket-404-hides-traces.md) left a gap in the index, and `CreateTrace` ignored gaps.

**Fix.** That loss is no longer concluded. With a true gap, a key that is neither in etcd nor in the index gets `unavailable`, unless the client states that it is unused.

**Test.** `TestALostTraceMakesListsIncompleteAndKeepsItsKey`, and `reproducers/durability/bucket-404-duplicates-keys`. `TestASegmentWithoutAnyCopyIsReportedAndBlocksNothing` submits with unused keys.

**Cost.** If a block and every controller's index are lost, submissions with a key of the caller's own, and those of the web form, are refused until the segment is copied back or expires, or a backup is restored.

**Rejected.** A filter of keys in the manifest: about 1 GB in etcd for 30 days at 220 traces a second.
