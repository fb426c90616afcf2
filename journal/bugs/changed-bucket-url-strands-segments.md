# Segments stayed in the old bucket after a change of the URL, and nothing showed it

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** when traces were archived after the objects had been copied. Their verdicts were `unavailable`, while `status` and every alert were clear, so the operator could delete their only copy.
- **Cause.** Only controllers that keep segments on their disks compared their files with the manifest.
- **Fix.** While the manifest has another bucket, each controller lists its own every 10 s, and reports the segments that it lacks in `status`, the log and `hoptrace_archive_missing_segments`. The manual stops the controllers before the last copy.
- **Rejected.** Failing `/readyz`: during a rolling restart each side lacks the other's segments, so no controller would take new traces. Storing nothing until the new bucket is complete: one lost segment would stall the archive until it expires.
- **Test.** The reproducer, and `TestASegmentThatStayedInAnEarlierBucketIsMissing`, which also has the open case as an expected failure.
- **Open.** If the old bucket is deleted all the same, its traces stay `unavailable` and never become `data_loss`, so backups fail until they expire.
