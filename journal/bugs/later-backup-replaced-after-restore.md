# A backup replaces a later one after a restore

**Found by** an independent, model-run test of [a fix](empty-cluster-overwrites-backup.md).

**How it showed.** After a restore of an earlier backup, `backup FILE` replaced a later file and exited 0.

**Cause.** Backups are ordered by the end of their tag range, which moves only with a submission.

**Fix.** None yet. `operator/later-backup-replaced-after-restore` is expected to fail. Left to try: storing the revision of each backup, and that of the restored one with the tag ranges.
