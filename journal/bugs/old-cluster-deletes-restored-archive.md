# A lost cluster that started again deleted the archive of the cluster restored from it

**Found by** an independent, model-run test of the storage fixes. Traces 7 s old gave `data_loss`.

**Cause.** The fix for wrong clocks dated every segment of another lifetime by the start of the own archive. That holds for an earlier lifetime that has stopped, but not for one that still writes.

**Fix.** A file must also be older than the retention by its own newest trace. A time in the future counts from the file's inspection.

**Wrong guess.** Expiring only lower archive IDs would still let a restore drill delete the segments of the running cluster.

**Tests.** `TestRecentSegmentsOfAnotherClusterAreKept`, and the reproducer.
