# One dead router kept the lossy links of its networks from being named

**Found by** a run of `incident` against 0.2.0.

**Symptom.** Traces through an overflowing gateway ended as `records_incomplete` at a dead router that was not on their path.

**Cause.** A link is named only if every switch that may have taken over the receiver's address saw nothing, and a dead one cannot say so.

**Fix.** A takeover moves all packets for the address. If one connection's marks vanish in 4 or more separate runs, each between marks that the receiver logged, an unreachable switch is not waited for. That adds an assumption: an address does not move to a silent switch and back 4 times within one sample. A dead link stays unnamed, because its evidence equals that of a takeover.

**Tests.** `TestLinkIsNamedBesideAStandbyThatIsDown`, `TestBriefTakeoverByASilentStandbyNamesNoLink`.
