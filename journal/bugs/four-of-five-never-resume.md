# Four of five controllers did not resume after a power loss

- **Found by** an independent, model-run test of the fix of [two-old-disks-of-five](two-old-disks-of-five.md), which caused it.
- **Showed** as `unavailable` from four controllers with intact disks, until the fifth returned.
- **Cause.** The logs alone do not tell a member that stopped early from one that was rolled back, so the guard suspected every waiting disk.
- **Fix.** Each member keeps `member/progress`. The file holds its own inode and birth time, which no copy or file-level restore preserves, and the index that each other voter has saved, polled twice a second, which exposes a volume snapshot. Four resume unless one of their disks fails either check or is empty.
- **Rejected.** Requiring equal logs: controllers do not lose power in the same instant. Tolerating one old disk: of two snapshots, only the earlier one may be detectable.
- **Test.** `TestFourOfFiveResumeAfterAPowerLoss` and the reproducer. `TestTwoOldDisksOfFiveLoseNoWrite` is unchanged; `TestFourCopiedDisksOfFiveLoseNoWrite` and `TestTwoVolumeSnapshotsOfFiveLoseNoWrite` cover each kind of evidence.
- **Cost.** With four or more voters, each writes and syncs a small file twice a second.
- **Open.** If every answering holder of a write is rolled back to a volume snapshot, and no answering member ran more than about a second after any of them, the write is lost (`TestFourVolumeSnapshotsOfOneMomentLoseNoWrite`, expected to fail). Those four block devices equal the ones after a power loss at that moment, so no rule can both wait for the one and resume after the other. Waiting for all five covered it, and [a running collector](four-volume-snapshots.md) now does.
