# A faulty link at an agent of protocol 1 was often not named

**Found by** the project's simulation: 176 of 625 plain faults on such links stayed `mark_unverified`, and 69 of 575 between current agents.

**Cause.** Such a link has only requested counters. They started when a mark had vanished, which is after a brief outage.

**Fix.** They start with the first mark. The receiver of a watched link is also read just before its sender, which gives an interval a close start. 92 of the 625 now stay unverified.

**Test.** `TestLossyLinkIsNamed`.

**Cost.** Each trace, healthy or not, has count rules at both ends of such a link, and three watermarks in 5 s.

**Still open.** A loss of 3% stays unverified in 29 of 75 traces, because readings are less exact than anchors: `TestSlightlyLossyLinkWithoutFlowCountersIsNamed`.
Open vSwitch has no flow counters either, but its counters copy every packet of the network, so a healthy trace still starts none there.
