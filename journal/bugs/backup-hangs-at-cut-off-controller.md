# `hoptrace backup` hung at a controller without a quorum

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With one of three controllers cut off, 5 to 9 of 20 backups neither ended nor printed anything.

**Cause.** The command took the first controller that listed the members, which needs no quorum, and the store retries until its context ends.

**Fix.** `backup`, `restore`, `member add` and `member remove` select a controller that has just reached a quorum. A backup or restore whose controller then reaches none for 15 s fails with `unavailable`, unless the backup is still sending. `member list` works without a quorum.

**Test.** `TestAdministrativeCommandsFailWithoutAQuorum`, `TestBackupFailsOnceTheQuorumIsLost`, and `reproducers/operator/backup-hangs-at-cut-off-controller`.

**Cost.** A restore no longer outlasts a loss of the quorum of 15 s, and must then be run again.
