# The link to the old switch was named if its standby got only damaged marks

**Found by** the project's simulation.

**Cause.** Damaged marks are listed only in watermarks, and a switch without records was asked only for its status.

**Fix.** Such a switch sets `suspects_loss` if it has had a damaged mark since the trace began, so its watermark is fetched. Damaged marks of the flow at a hint withhold the link.

**Test.** `TestLinkIsNotNamedIfAStandbyGetsOnlyDamagedMarks`.

**Later.** An agent of 0.2.0 does not set the flag; [counters](standby-without-marks-blames-link.md) cover that.
