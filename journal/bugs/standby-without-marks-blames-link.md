# The link to the old switch was named if its standby got no mark

**Found by** the project's simulation.

**Cause.** A standby that gets only stripped marks has no record, like one that gets nothing. An agent of 0.2.0 does not report damaged ones unasked.

**Fix.** When a link carries no mark, or no longer does, the idle switches of its receiver's failover groups count the flow from its sender, and the sender counts what it addresses to them.
If one gets packets that were not addressed to it, the marks stay `mark_unverified`, unless its counter stood still while one of them vanished. The generator now draws this combination.

**Tests.** `TestLinkIsNotNamedIfAStandbyGetsNoMark`, `TestDeadLinkToASwitchWithAStandbyIsNamed`.

**Cost.** A trace of a dead link has a requested counter and about four watermarks at each such switch, and up to 64 counters at the sender.

**Failed attempts.** Counting only while marking went on missed a wildcard, whose loss showed only when its sample had ended.
The verdict did not at first wait for counters that had only just started (`TestRegressions/standby-counters-start-late`). That wait takes up to about 2 s.

**Still open.** The counters see nothing if the flow has ended before they start, or at a switch beyond the 64th. A switch that gets other marks of the trace is not counted.
