# Four rolled-back controllers of five resumed without the fifth

- **Found by** the author of the fix of [four-of-five-never-resume](four-of-five-never-resume.md), which caused it.
- **Showed** as `not_found` for acknowledged traces, also after the fifth controller had returned with them.
- **Cause.** The guard read only the four disks, and snapshots of one moment equal the disks after a power loss.
- **Fix.** Each tick gives collectors the store's last applied entry, and each new session returns it. Four waiting controllers listen for 2 s, and do not resume if their newest log ends before that entry. Heartbeats are writes, so this exposes any snapshot that is older than the last tick.
- **Rejected.** Clocks: a long outage looks like a rollback. The boot ID: it does not change when all processes are killed, and does when a machine is rolled back. Segments on the disks are rolled back with the log.
- **Test.** `operator/four-volume-snapshots`, `TestFourVolumeSnapshotsLoseNoWriteWhileACollectorRuns`; `TestFourOfFiveResumeWhileCollectorsRun` is the opposite case.
- **Cost.** Four of five resume 2 s later. A collector's key can make them wait for the fifth or a vouch.
- **Open.** If every collector was restarted too, nothing that answers knows of the write (`TestFourVolumeSnapshotsOfOneMomentLoseNoWrite`, expected to fail). The evidence does not help a resumed memory snapshot or an external etcd: they elect a leader before a collector can tell them, and that leader's log replaces the newer one.
