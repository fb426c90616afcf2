# Flow counters in the agent, and their cost

## Problem

A sample of 300 cannot see a loss of 0.1%, and silence cannot tell a lost packet from a lost mark. Each hop therefore counts all packets of a traced flow. A wrong count is worse than none,
because a deficit reads as loss.

## Decisions

| question | choice | rejected |
|---|---|---|
| Which datapaths count? | Those that set `HooksAllPackets` or `Offload`. | On by default. Open vSwitch, and any switch written to the earlier contract, calls the hooks only for its rules, and would show false loss. |
| When does a counter end? | With the last trace that has one of its values. | An idle timeout. A counter that starts again within an epoch looks like a surplus or a loss. |
| What if there is no space? | The record has 0, and the counter may start later. | Eviction. A kernel datapath may evict, so it names each counter, and the agent gives 0 for any name but the first. |
| Where is the count? | In the table's slot, validated by a generation. The arrival and the leave of a tuple choose the same cache line. | Behind a pointer, which is a second miss. |
| What does a drain wait for? | Also the unmarked packets of the trace's counted flows, in every queue. A counter that is learned during the drain gets no reading. | All unmarked packets: one delayed flow would hold back every watermark. |
| Do probes count? | For their own trace only. | Giving them no count, as the first version did. The simulation then blamed a link that stripped the marks of some probes. |
| Do requested counters filter? | With the trace's filter, where the hooks see all packets. Fragments always count, and the evidence ignores a packet whose size no longer passes. | No filter: a link that lost only large packets stayed unverified. Always filtering: a datapath that sets no TCP flags would count 0, which proves a loss. |

In the lab, a flow of 5,000 packets a second that loses 0.1% has its loss counted at the right hop, and at the right link behind a NAT (`cases-counters`).

## Cost

Every figure is from a machine with 32 cores and a load average of 50 to 200, where a cache miss took about 300 ns. The ratios say more than the times.

    go test ./agent -run '^$' -bench EvenFlows

| ns for both hooks of a first hop, 5,000 flows in turn; three runs in alternation | untraced | traced, 1% marked |
|---|---|---|
| ae698d2 | 20, 26, 30 | 97, 142, 196 |
| the fair sampler sees every packet | 47, 50, 57 | 782, 1,271, 1,565 |
| the same with flow counters | 122, 125, 128 | 1,732, 2,047, 2,062 |
| with the bypass | 46, 55, 57 | 146, 297, 452 |
| with the bypass and flow counters | 103, 114, 141 | 525, 728, 808 |

The burst model needs the time of every packet, and its state spans about ten cache lines. The **bypass** lets the packets of an even flow skip it: the slot holds the time and the count of the next packet that
could be marked. Bursty flows get no bypass; within a burst the lines are warm. A bypass can hide a change to bursts, and it took three tries to stop that. With a flow that turns from periodic to
bursts of 40 ms at the same rate, 57% of the intervals held the true loss rate, against 93% without a bypass. A tighter test for a surprising count gave 61%, keeping the unseen packets out of the statistics of gaps 68%, and
no bypass while the gaps vary more than Poisson's 96%.

Loading the sampler's slot before the counter's is written, so that the two misses overlap, gained nothing that could be measured: 703, 770 and 915 ns before, and 719, 806 and 809 ns after. In the profile both loads still stall,
with 32% and 26% of the samples.

On real sockets (`go test ./internal/lab/switchhost -run '^$' -bench Tenant/rate -benchtime 1x`, four runs of each in alternation), the forwarding thread lost:

| % | ae698d2 | now |
|---|---|---|
| traces that match no packet | 2.5, 2.6, 2.1, 0.3 | 3.3, 2.7, 3.0, 4.4 |
| every flow traced | 7.6, 8.0, 8.5, 15.8 | 17.2, 18.2, 18.6, 28.6 |

**Both targets, 2% and 5%, are missed here.** ae698d2 had measured 0.5 to 1.1 and 4.1 to 5.2 on a quieter machine, so the load about doubles these figures. A packet of that benchmark has three cold lines where it had one: the sampler's slot,
and a counter in each of two switches. The roofline is two, with the first hop's sampler and counters in one line; that needs one table for both, and was not built. It would not reach 5% either, since one line and the rule changes
already cost that.

Three of fourteen runs of the benchmark with the new agent, and none of eight with the old one, ended when a connection whose collector reads nothing was reset at both ends. In the one that was logged the agent had not closed it. The cause was not found.

## The cost on a busy machine

These figures were the first. On idle machines the losses are about half as large (docs/performance.md).

Both switches, their agents and the garbage collector share one saturated CPU. These four runs had a load average of 90 to 170 on 32 cores, so that CPU forwarded 28,000 to 44,000 packets a second without
traces, not 96,000, and each fixed cost and cache miss weighs two to three times as much as on an idle machine. No packet was lost or altered. The delays have not been measured with flow counters.

| traces | change of the rate, % | of the forwarding thread alone, % | the thread with the previous release, in alternation, % |
|---|---|---|---|
| none, a second pair | +1.3, +0.4, -0.4, +0.2 | +1.3, +0.4, -0.5, -0.9 | +0.2, -0.1, -0.1, -0.5 |
| they match no packet | -7.4, -6.4, -8.0, -12.4 | -3.3, -2.7, -3.0, -4.4 | -2.5, -2.6, -2.1, -0.3 |
| the same, and no marks were granted | -9.0, -7.5, -8.0, -11.2 | -3.9, -3.9, -2.3, -2.1 | -1.1, -2.4, -2.3, -3.7 |
| one for every flow, with flow counters; 2 to 7% of packets are marked | -20.8, -23.1, -22.5, -38.1 | -17.2, -18.2, -18.6, -28.6 | -7.6, -8.0, -8.5, -15.8 |
