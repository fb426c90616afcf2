# Backups failed by compaction at half of the quota

**Found by** an independent, model-run test of durability.

**How it showed.** 3 of 14 backups failed with `etcd compacted revision`.

**Cause.** Above 40%, revisions were compacted after 1 s, but a pin was reported only every 2 s.

**Fix.** Each report also covers the reads that start before the next one. An export of the inventory pins its revision throughout.

**Test.** `TestRevisionThatIsPinnedBetweenTwoReportsIsKept`, and the reproducer, where 0 of 30 failed.

**Cost.** From 40% to 65% of the quota, up to 2 s more history is kept.
