# A trace caused an outage, and named the link for it

- **Found by** an independent, model-run test of the leads of earlier tests.
- **Showed** with a device that drops Geneve options: a flow of 5 packets a second lost all of them for 12 s, and the link was named.
- **Cause.** Every packet was marked, so the counts equalled those of a dead link.
- **Fix.** While no mark has crossed a counted link and nearly all packets are marked, the sampler pauses once for 2 packets or 3 s. If unmarked packets then arrive, it marks only every second packet, and the counts end the marking as `mark_lost`. The silence of a receiver no longer proves a loss on a link that only unmarked packets have crossed.
- **Test.** `leads/k17-option-filter-blames-link` and `TestFullyMarkedFlowShowsWhetherTheLinkDropsOnlyMarks`.
- **Cost.** The marked packets are still lost until the counts show the cause, which takes at least 12. On a dead link, a slow flow has 2 marks fewer. A flow that sends nothing after its marked packets has no control, and the link is named.
