# A link that loses 25% next to Open vSwitch was sometimes not named

**Found by** `TestOpenVSwitchScenario`, which failed in 7 of 18 runs on a loaded machine, with a first attempt at a fix.

**How it showed.** The verdict was `mark_unverified`, although the counts of the path missed a quarter of the packets.

**Cause.** Open vSwitch has no flow counters. Requested ones started late in a sample of 4 s, and only the order test used them.

**Fix.** The span test compares the nearest flow counters around the link. The delay test also takes requested counters.

**Test.** `TestCountersAroundAnUncountedSenderProveItsLinksLoss`, `TestEarlierLossDoesNotNameAStrippingLink`, and the scenario.

**Failed attempts.** The first covered only a sender without counters. The second counted packets as missing after the longest delay of a mark, so one stall of 0.7 s voided it.
Readings that stopped at the first proof let later marks void that proof, so they go on until marking ends.

**A second cause.** The scenario failed again in CI, in a trace with two packets that left Open vSwitch without their marks. One such packet voided the span test, although it goes on and is counted like any
unmarked one. The test now leaves it out. `TestMarksRemovedForLackOfHeadroomDoNotVoidTheSpanTest` shows it.
