# The segments of a failed restore left no space for the next

- **Found by** an independent, model-run test of backups.
- **Showed** on a disk with space for 2.5 archives: after one truncated backup, every restore of the intact one failed.
- **Cause.** A restore deleted the keys of an earlier attempt, but not its files.
- **Fix.** Each restore records its archive ID in etcd before its first segment. The next one removes the files of the failed ones from its disk and the bucket, and waits up to 30 s for the other controllers to do so.
- **Rejected.** Deleting every archive that has only unverified segments: a finished restore whose last segment is lost looks the same.
- **Test.** `TestARestoreRemovesTheSegmentsOfAFailedOneFromEveryDisk`, and the reproducer.
- **Cost.** Each controller reads one local key every 3 s.
- **Open.** The files stay if the restore had written a verified segment (`operator/late-failed-restore-fills-disk`), or if `member` is emptied between two attempts (`operator/emptied-store-forgets-failed-restore`). Both are expected to fail. The first version of the fix removed the former, and [lost traces](restore-deletes-served-segments.md).
