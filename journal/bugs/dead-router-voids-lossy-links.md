# One dead router kept the lossy links of its networks from being named

**Found by** a run of `incident` against 0.2.0.

**Symptom.** Traces through an overflowing gateway ended as `records_incomplete` at a dead router that was not on their path.

**Cause.** A link is named only if every switch that may have taken over the receiver's address saw nothing, and a dead one cannot say so.

**Fix.** Partial. An unreachable switch is not waited for if the receiver's NIC discarded at least as many packets, and one connection's marks vanished in 4 or more separate runs between marks that the receiver logged.

**Attempts.** The separate runs alone were first taken as proof. An independent, model-run test then had a lossless link named in 9 of 9 traces, with an address that flapped to a standby whose agent was unreachable.
Next, every other switch counted the unmarked packets from the standby, in any network, to show that it forwarded nothing.
The first version of the counters had none at the last hop. An independent, model-run test had a lossless link named in 4 of 4 traces, with a standby that had no agent and forwarded to an unlisted router.
Random schedules with a takeover by a silent standby then showed wrong links for probes, which a switch without its agent drops, for a receiver that denies the flow, and for a standby that chose another branch. Those are fixed.
The first version also named dead links of flows that leave the cloud, if a sampler showed that the receiver had no external port and a hint had one. It reached 99.0%, and was removed: the flow's exit may be an unlisted NAT.
Packets that reach the receiver from other senders would need counters for all its tunnels, and say nothing about an idle one.

**Failed attempt: dead links.** A link that no mark crossed, or none any more, was named if the last hop also counted nothing from any switch.
At a scale of 0.12, with arrivals shortened to 45 s, that version raised the conclusive share of `incident` from 92.4% to between 98.5 and 98.8%, with one seed. 0.2.0 has 99.96%.
But a takeover with a total loss at or behind the standby leaves the last hop just as silent, so a healthy link was named where the verdict had been inconclusive.
That was so in 20 of 4,186 random schedules with a silent standby, and in 2 of 2 runs of an independent, model-run test with an unlisted router that denies the flow.
No counter of the trace separates the two, so the rule and the counter for any peer were removed. The same holds for a link that fails in mid-trace, and for a single outage, which equals one takeover and its end; hence the 4 runs.
`incident` was not measured again. Expect a share below that of the removed version.

**Failed attempt: lossy links.** What remained of the counters named a link that lost marks in 4 runs while the standby forwarded nothing. An address that flaps to a silent standby which drops the flow gives exactly that, so a healthy link was named.
More or shorter runs would only move the limit: nothing bounds how often an address moves. The rule, its counters and its two protocol fields were removed.
That took `incident` from 97.8% to 94.9% conclusive: one run each of 759 answerable traces, at a scale of 0.12 with seed 1, arrivals of 15 s, a deadline of 75 s, and no reboots or kills of nodes. Neither had a wrong verdict.

**Still open.** A dead or lossy link stays unnamed while a possible standby is unreachable. An overflowing receiver is rightly named, but packets that a flapping standby got meanwhile count among its losses.

**Tests.** `TestLinkIsNamedBesideAStandbyThatIsDown`, `TestLinkIsNotNamedIfASilentStandby*`, `TestLinkIsNotNamedIfAFlappingSilentStandbyDropsThePackets`, `TestBriefTakeoverByASilentStandbyNamesNoLink`, and the reproducers `silent-standby-hides-unlisted-denial` and `flapping-standby-blames-link`.
Expected to fail: all but the overflow in the first test, `dead-standby-voids-link` and `TestPacketsOfAFlappingSilentStandbyAreNotAmongTheLossesOfAnOverflow`.
