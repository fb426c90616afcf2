# A read that waited for the verdict missed late records

**Found by** an independent, model-run test of the store.

**How it showed.** A lagging follower answered `GetTrace` with `wait` with 0 late records, after the leader had given 8.

**Cause.** After the wait it returned its own copy without a quorum round. Only the verdict is immutable.

**Fix.** The read after the wait is linearizable, like any other.

**Test.** `TestWaitingReadHasTheLateRecordsThatPrecededIt`, and the reproducer.

**Cost.** One quorum round, which concurrent reads share.

The reproducer sometimes had no read to compare; see [slow-member-answers-no-read](slow-member-answers-no-read.md).
