# A link was named for packets that a standby had received without their marks

**Found by** campaigns of the simulation: seed 50058400 of `--situation any`, and 92001017 of `--situation address_takeover`.

**How it showed.** A standby had the receiver's address, and the link to it stripped all marks and then failed. The packets from before the failure were delivered, and counted as lost before the old switch.

**Cause.** The standby's counter starts about 1 s after the receiver's. It counted nothing, and that was applied to the marks from before it too.

**Fix.** On a link that no mark has crossed, a mark is proven only if it left after each such counter had started. A small sample keeps its last marks until then.

**Tests.** `TestSavedSchedules/stripped-marks-at-a-standby-before-an-outage` (86 of 201 seeds failed before), and `TestDeadLinkToASwitchWithAStandbyIsNamedInASmallSample` for the opposite case.

**Cost.** With per-trace arming beside a standby, a dead link is not named with a cap of 2, nor is an outage in the first 3 s of a flow of 1 packet a second, which 4 to 7 of 10 traces named before.
5,000 schedules of `--situation any` had 5,270 `dropped` in place of 5,272.

**Failed attempt.** The same rule for the marks after the last crossing would also cover a takeover in mid-trace. Those counters start only once the link counts as failed, which is after the last mark.
A plain link that failed in mid-trace beside a standby was then named in 0 or 1 of 10 traces in most settings, in place of 10. That case stays open, in `TestLosslessLinkIsNeverNamed`.
