# Backups were refused after a restore by 0.2.0

**Found by** an independent, model-run test of [a fix](later-backup-replaced-after-restore.md), which caused it.

**How it showed.** Controllers of 0.2.0 were restored from `FILE`. Every `backup FILE` then exited 1, also after their upgrade.

**Cause.** Only a restore by this release records the ID of its backup, and a missing ID was taken for a restore from another file.

**Fix.** If the cluster has recorded no backup at all, the file is kept as `FILE.old-TIME` and replaced. If the upgraded cluster is first saved to another file, the refusal remains until `FILE` is moved away.

**Tests.** `TestSuccessionOfReleasedBackups`, and the tester's script.
