# A failover to a hung standby, and back, named the link

**Found by** an independent, model-run test that followed a lead from the code.

**How it showed.** 150 packets waited at the standby for the whole trace, and were called lost on the link.

**Cause.** A period of echoes was extended across any number of unanswered ones.

**Fix.** The period lists those times, and excludes no standby for a packet in them.

**Test.** `leads/failover-to-hung-standby-blames-link` and `TestNoStandbyIsExcusedWithoutEvidence`.

**Cost.** Beside a dead standby, a mark lost next to a lost echo is unproven. The echoes of an agent of 0.4.0 exclude no standby.
