# One dead router kept the lossy links of its networks from being named

**Found by** a run of `incident` against 0.2.0.

**Symptom.** Traces through an overflowing gateway ended as `records_incomplete` at a dead router that was not on their path.

**Cause.** A link is named only if every switch that may have taken over the receiver's address saw nothing, and a dead one cannot say so.

**Fix.** Partial. An unreachable switch is not waited for if the receiver's NIC discarded at least as many packets, and one connection's marks vanished in 4 or more separate runs between marks that the receiver logged. Other links stay unnamed, because their evidence equals that of takeovers.

**Attempts.** The separate runs alone were first taken as proof. An independent, model-run test then had a lossless link named in 9 of 9 traces, with an address that flapped to a standby whose agent was unreachable.

**Tests.** `TestLinkIsNamedBesideAStandbyThatIsDown`, `TestBriefTakeoverByASilentStandbyNamesNoLink`, and the reproducer `flapping-standby-blames-link`.
