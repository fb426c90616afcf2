# After a rollback of all disks, a new trace got the ID of a lost one

- **Found by** a model-run review of [four-volume-snapshots](four-volume-snapshots.md).
- **Showed** when three controllers started from copies of their disks: the next trace had the ID of the first lost one.
- **Cause.** [The skip of tags](rollback-reuses-trace-ids.md) followed only a vouch and the start of a sole voter. Disks that are rolled back together agree, and need no vouch.
- **Fix.** A member that starts while no other runs raises its term as for a vouch, so the first reservation after any outage of all controllers skips. The gap of a restore now passes 16 such skips.
- **Test.** `TestOldDisksOfAllControllersRepeatNoID`, `TestRestorePassesTheSkipsAfterItsBackup`. Six rows of `TestDecideAdmission` expect the higher term, and terms are now compared exactly.
- **Regression.** An independent, model-run test of this fix showed that a few skips widen a range over the tags of an unrelated cluster, whose restored segments a restore then took as related. Tags now decide only for segments without a recorded source, which a restore by 0.2.0 leaves (`TestARestoreTakesNoTraceOfAClusterWhoseTagsItsOwnHasSkipped`). For those the chance still grows with each skip.
- **Cost.** Two more writes before the first trace after such an outage.
