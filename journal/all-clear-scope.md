# What an all-clear covers

The known issues of 0.3.0 had several wrong answers about packets that were neither marked nor counted. [Hop counters](hop-counters.md) closed the largest.

| case | cause | change |
|---|---|---|
| `no_loss` from a cap of 8, with 3 of 45 packets lost in an overflowing queue | Not ECMP, as the schedule's name suggested. The last of two anchors waited 142 ms in the queue, later packets overtook it and took the places of the lost ones, and the counts called themselves complete with 0 of 41 missing. Two anchors show no noise. | With under 20 anchors, the packets that can have overtaken a slow last mark are uncertain. Requiring complete counts under 33 marks would not have helped: they claimed to be. |
| A stream of replies from a backend without a marked request, lost before the client's switch | No switch attributes it to the flow. | The claim is narrowed, in the headline and in `covers_only_marked_connections`. Refusing had made 9 of 9 healthy balanced wildcards inconclusive; this costs none. |
| Marks show half of the loss of sparse Poisson traffic | [No sampler within the rate limit is uniform](fair-sample.md). | Without complete counts, the headline says that marks give no loss rate, and the timeline's bars have one height. It costs no verdict. |
| Probes from a stale source address | A port without a spoof check accepts them, and the records equal those of the true source. | They give `sample_incomplete` unless the request names the VM or the flow's own packets enter there. That costs every verdict of an idle flow that is probed from a looked-up source; the rerun with `--vm` is conclusive. |
| A flood after a next hop's port was deleted named the gateway, or gave `no_loss` | Its records equalled those of a flood whose next hop is the gateway. | A gateway's arrival says whether the frame's destination is its own or is known behind its external port, and a flood to an external port is marked as one. Failing closed for every flood would have undone `connectors/flood-to-gateway-hides-denial`. What it still costs: floods to a gateway with OVN or an older agent, and a flood that is lost on the link to the gateway. The stand-in switch does not flood, so the simulation has no figure. |

## Limits

Each has two worlds with equal observations at the time of the verdict, and different right answers.

- A link that delivers after T, and one that never does, for any timeout below T.
- A flow with one lossy site, and the same flow with a second that begins after the verdict.
- A network with the listed gateways, and one with a further gateway that drops its whole share. No listed switch sees those packets.

Their tests now assert that the wording is true.
