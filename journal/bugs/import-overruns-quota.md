# An admitted import filled the store for ever

**Found by** an independent, model-run test of the store.

**How it showed.** An import of 200,000 NICs passed the check, raised NOSPACE and hung. Its keys were never removed.

**Cause.** The check assumed that buckets compress to half. Removing a generation began with a put.

**Fix.** The estimate compresses a sample. Each write of the import reserves its space, and at 85% the import is refused and removed. Under the alarm a generation is removed by deletions alone.

**Test.** `TestImportThatOutgrowsTheQuotaIsRefusedAndRemoved`, `TestAbandonedImportIsRemovedUnderTheAlarm`, and the reproducer.

**Cost.** An import takes at most a sixth of the free space a second, so one that nearly fills the store is slower.
