# A dead ECMP link was not named if the flow had more than 32 connections

**Found by** an independent, model-run test of recorded histories.

**How it showed.** 19 of 144 traces were `mark_unverified`, with 10 or more marks on the dead link.

**Cause.** A status listed the first 32 tuples over all peers, and only listed tuples got counters. A hop also had 16 counters for all links, which the healthy ones used up.

**Fix.** A status lists the first departure to each peer. A link that has lost marks gets its own counters, with their own readings. A status names up to 256 neighbours.

**Test.** `TestStatusListsADepartureForEachNextSwitch`, `TestWildcardOverRoutersNATAndBackendsGetsItsSite`, and the reproducer.

**Cost.** A trace may have 128 requested counters at a switch, in place of 16.
