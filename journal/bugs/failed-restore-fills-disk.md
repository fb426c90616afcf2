# The segments of a failed restore left no space for the next

- **Found by** an independent, model-run test of backups.
- **Showed** on a disk with space for 2.5 archives: after one truncated backup, every restore of the intact one failed.
- **Cause.** A restore deleted the keys of an earlier attempt, but not its files.
- **Fix.** Each restore records its archive ID in etcd before its first segment. The next one removes the files of the failed ones from its disk and the bucket, and waits up to 30 s for the other controllers to do so.
- **Rejected.** Deleting every archive that has only unverified segments: a finished restore whose last segment is lost looks the same.
- **Test.** `TestARestoreRemovesTheSegmentsOfAFailedOneFromEveryDisk`, and the reproducer.
- **Cost.** Each controller reads one local key every 3 s.
- **Second fix.** The files stayed if the restore had written a verified segment, or if `member` was emptied between two attempts. A later restore cannot tell those from the files of one that finished; the first version of the fix tried, and [lost traces](restore-deletes-served-segments.md). The failing restore itself knows that it never sent its last write, so it now removes its files, and records its failure for the other controllers. Its error comes up to 30 s later if one of them is down.
- **Tests of that.** `TestAFailedRestoreRemovesItsSegmentsFromEveryDisk`, `operator/late-failed-restore-fills-disk`, `operator/emptied-store-forgets-failed-restore`. The first test above now ends its restore as a crash does, because an error leaves no files.
- **Regression.** An independent, model-run test of the second fix showed that a replaced restore removed segments which its successor had listed as survivors, so that failed too. A restore now skips a file of an earlier attempt that has left the listing (`TestARestoreOutlastsTheCleanupOfOneThatItHasReplaced`).
- **Open.** Both cases remain if the controller crashes during the restore (`TestARestoreRemovesTheSegmentsOfACrashedOneThatTheStoreHasForgotten`, expected to fail).
