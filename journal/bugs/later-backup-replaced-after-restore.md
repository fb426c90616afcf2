# A backup replaced a later one after a restore or a rollback

**Found by** an independent, model-run test of [a fix](empty-cluster-overwrites-backup.md).

**How it showed.** After a restore of an earlier backup, `backup FILE` replaced a later file, which had the only copy of a verdict, and exited 0. A rollback of all disks had the same effect.

**Cause.** Backups were ordered by the end of their tag range. That moves only with a submission, and a rolled-back store reaches the same value again.

**Fix.** Each backup has a random ID, which the store records after the revision of the backup's content. A backup lists the IDs that its store had, and replaces only a file with one of them.
A restore takes over the list, but not from an incomplete backup, because the earlier ones may have what that lacks. A backup of 0.2.0 gets an ID from its checksum when it is restored.

**Rejected.** Revisions, or a count of backups, repeat after a rollback like the tags. A comparison of the contents reads both files, and cannot order two inventories.

**Cost.** A backup makes one write, and the store keeps the last 65,536 IDs, 512 KiB at most. If the store refuses that write, the backup starts 10 s late and goes to `FILE.new-TIME`: no later backup could replace it.

**Files of 0.2.0** have no ID, and the first fix still ordered them by tags, so one could be replaced after a rollback. Refusing them would fail every scheduled backup after an upgrade. Unless the cluster
was restored from it, such a file is now linked to `FILE.old-TIME` first, which costs one spare file for each path. A backup by a controller of 0.2.0 is still compared by tags alone: every one would be kept.

**Tests.** Those of `internal/storage/archive/succession_test.go`, `TestBackupKeepsAFileOfAnEarlierReleaseUnderASecondName`, and `operator/later-backup-replaced-after-restore`.
