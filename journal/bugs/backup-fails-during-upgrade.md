# `backup` did not fail over during an upgrade

**Found by** an independent, model-run test of the upgrade.

**Symptom.** With one of three controllers upgraded, 11 to 14 of 20 backups failed with "unsupported stored format".

**Cause.** The command chose a controller by `ListMembers`, which one of 0.2.0 still answers.

**Fix.** It chooses one that has just read the store. The command line and the controllers of 0.2.0 cannot be changed, so the changelog tells their users what to retry.

**Tests.** The reproducer `operator/backup-fails-during-upgrade`.
