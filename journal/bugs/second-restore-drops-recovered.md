# A second restore dropped what the first had recovered

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With the oldest segments deleted, a second restore of one backup lost ten traces that the segments of the first restore had.

**Cause.** From another archive than the backup's, only the traces that the backup had in etcd were taken. From its own, only later positions were.

**Fix.** A restore takes every unexpired trace that it lacks from each related archive: the backup's lifetimes, and those restored from one. A segment names its source archive; one of 35bfb27 is recognized by its lowest tag. Segments that a restore wrote before the backup's checksum failed are not used. New tags are above those of all related survivors. Old segments lose their evidence with `--evidence-retention`, and `hoptrace status` shows their size.

**Test.** `TestASecondRestoreTakesTheTracesOfTheFirstAndNoneOfAnotherCluster`, `TestARestoreTakesWhatAnIncompleteBackupLacks`, `TestARestoreTakesNothingFromOneThatFailedItsChecksum`, `TestTheEvidenceOfSegmentsFromBeforeARestoreExpires`, and `reproducers/operator/second-restore-drops-recovered`.

**Cost.** A restore reads the traces, without evidence, of all related segments, and keeps a bitmap of all restored tags in memory.

**Rejected.** Selecting by tag alone: two unrelated clusters start within the gap of 2^40 tags once in 64 times.
