# A restore ignored the segments of a cluster that was restored twice

- **Found by** a model-run review of [rollback-reuses-trace-ids](rollback-reuses-trace-ids.md).
- **Showed** as `not_found` after the restore of the first cluster's backup, beside segments of the third that had the traces.
- **Cause.** A segment named only its direct source. Without segments of the second cluster, only a tag within 2^30 of the backup's related the third, and a skip is at least 2^40.
- **Fix.** A segment names every archive that its own descends from.
- **Rejected.** A larger slack: it would adopt the segments of unrelated clusters.
- **Test.** `TestARestoreFindsTheSegmentsOfAChainOfRestores`.
- **Cost.** 8 bytes in each segment for each earlier restore.
