# Two old disks of five lost acknowledged writes

- **Found by** an independent, model-run review of the known issues.
- **Showed** when two holders of a write returned with old disks, together with two members that never had it. The four served without it.
- **Cause.** The guard counted a waiting member as a witness, although its disk is as unverified as the own one.
- **Fix.** Without a leader, every voter must answer, unless so many *running* members answer that every quorum has one.
- **Test.** `TestTwoOldDisksOfFiveLoseNoWrite`, `TestFiveMembersNeedThreeOthers`.
- **Cost.** After the loss of their quorum, five controllers resume when all are back, or after a vouch; four sufficed before. No cheaper rule exists: the four have, byte for byte, the disks of a power loss before the write.
  An independent, model-run test of this fix showed that cost; [four-of-five-never-resume](four-of-five-never-resume.md) removes it with evidence from outside the log.
