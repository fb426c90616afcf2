# One dead router kept the lossy links of its networks from being named

**Found by** a run of `incident` against 0.2.0.

**Symptom.** Traces through an overflowing gateway ended as `records_incomplete` at a dead router that was not on their path.

**Cause.** A link is named only if every switch that may have taken over the receiver's address saw nothing, and a dead one cannot say so.

**Fix.** Partial. An unreachable switch is not waited for in two cases:

- The receiver's NIC discarded at least as many packets, and one connection's marks vanished in 4 or more separate runs between marks that the receiver logged.
- It provably forwarded nothing. Every other switch of the trace counts the unmarked packets from it that have the flow's source or destination address, in any network, because a standby may translate and change the network.
  For marks that none followed across the link, the last hop must also count nothing from any switch. An early end waits for a mark that vanished after the counters had started.

At a scale of 0.12, with arrivals shortened to 45 s, the conclusive share of `incident` rose from 92.4% to between 98.5 and 98.8%, with one seed. 0.2.0 has 99.96%.

**Attempts.** The separate runs alone were first taken as proof. An independent, model-run test then had a lossless link named in 9 of 9 traces, with an address that flapped to a standby whose agent was unreachable.
The first version of the counters had none at the last hop. An independent, model-run test had a lossless link named in 4 of 4 traces, with a standby that had no agent and forwarded to an unlisted router.
Random schedules with a takeover by a silent standby then showed wrong links for probes, which a switch without its agent drops, for a receiver that denies the flow, and for a standby that chose another branch. Those are fixed.
The first version also named dead links of flows that leave the cloud, if a sampler showed that the receiver had no external port and a hint had one. It reached 99.0%, and was removed: the flow's exit may be an unlisted NAT.
Packets that reach the receiver from other senders would need counters for all its tunnels, and say nothing about an idle one.

**Still open.** If a standby is alive, unreachable and has the address, and the flow is lost whole at it or behind it where no switch of the trace sees that, the evidence equals that of a dead link. That link is now named, as in 0.2.0; before this fix the verdict was inconclusive.
That was so in 20 of 4,186 random schedules with a silent standby, of which three in five had a takeover, and in an independent, model-run test with an unlisted router that denies the flow. The verdict lists its first marks as unproven, with the standby.
A dead link stays unnamed if the destination is outside the cloud, a virtual address or a backend: the standby could have delivered where no switch of the trace sees it.
Those were 24 of the 33 misses of one run. Another 7 lost up to 7 marks, and had none proven by the counters, which start only once a loss is noticed.

**Tests.** `TestLinkIsNamedBesideAStandbyThatIsDown`, `TestLinkIsNotNamedIfASilentStandby*`, `TestBriefTakeoverByASilentStandbyNamesNoLink`, and the reproducers `dead-standby-voids-link` and `flapping-standby-blames-link`.
