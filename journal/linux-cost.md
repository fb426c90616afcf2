# Where the Linux agent's time goes

## Problem

With 0.4.0, traced bulk TCP lost 17 to 26% of its throughput and idle agents cost up to 14%, with both hosts on one kernel. The goals are 2% idle and 10% traced. **Both are missed.**

## Measurement

No machine with a kernel for each host was available. `BenchmarkPath` now estimates that case: it subtracts the tracepoints' runs for other namespaces, which are 7 in 10 on VXLAN. Its throughput could not be used:
the VM's other cores were busy, other agents ran on the kernel, and three rounds without agents ranged from 4.5 to 8.7 Gbit/s.

The table is from [a profile](experiments/linux-cost.sh) of 2 s of iperf3 on VXLAN, one run each, on a busy AMD EPYC VM with no other agent at its start. Figures are percentages of iperf3's other CPU time, for both hosts, before and after the changes below.

| part | idle | traced | traced, without receive offload |
|---|---|---|---|
| The kernel's dispatch of tracepoints | 3.7, 4.4 | 3.6, 4.2 | 4.8, 4.4 |
| Transmit start | 0.6, 0.7 | 5.7, 5.7 | 3.0, 3.1 |
| Transmit end | 0.7, 0.8 | 1.5, 1.8 | 1.3, 1.2 |
| Underlay ingress | 0.3, 0.3 | 3.3, 2.9 | 9.3, 8.4 |
| Underlay egress | 0.7, 0.3 | 1.7, 1.3 | 1.0, 0.9 |
| Port ingress and egress | 0.3, 0.2 | 2.7, 3.0 | 1.8, 1.6 |
| All, with the smaller programs | 7.0, 7.6 | 19.0, 19.3 | 21.8, 20.4 |

Without 70% of the idle tracepoints' 5.9, separate kernels would pay about 3.5% idle and 15% traced.

## Changes

| change | gain |
|---|---|
| A stamp for each peer spares the lookup that the [test for TTL filters](ttl-filters.md) had added | 0.4 at the underlay's egress |
| `hideFromVerifier` copies 0 bytes in place of the whole event, and an empty table of foreign addresses is skipped | 0.4 to 0.9 at the underlay's ingress, together |
| One lookup for a CPU's three transmissions, one for the interface's role, and an early exit at `kfree_skb` | None that shows. A profile beside dozens of other agents had overstated the transmit end. |

The totals differ by less than the noise.

## What stands in the way

- Idle: the dispatch of two tracepoints for each transmission, which alone prove a send.
- Traced: each packet is parsed twice where it leaves, before the qdisc and after it, because the kernel may skip a tracepoint. Passing the first result on was rejected, because a later filter can change the packet.
- The underlay's ingress has no hot spot: the largest of its addresses has 3% of its samples. A cache of flows with counters in arrays could skip the parser and the hash tables. It was not built.
