# Bulk TCP: split a buffer, or leave it whole

The split has since been [removed](whole-buffers.md).

## Problem

A traced iperf3 flow lost 16 to 31% of its throughput, against a goal of 2%. The split of a buffer for each mark was suspected, and it can overflow a short queue.

## The two designs

The second is [a patch](experiments/whole-buffers.patch): only single segments take marks, and counters and fingerprints cover the rest. The queue is a `pfifo` behind a shaper of 500 Mbit/s
([benchmark](experiments/short-queue.go.txt)), with three alternating runs of 2 s at 10 marks a second. No untraced run dropped a packet.

| design | `vxlan-matrix` | drops at 32 entries | at 100 and 1,000 |
|---|---|---|---|
| Always split | not run | 312, 323, 333 | 0 |
| Whole buffers | 18 of 20, one run | 0, as the next row, which splits nothing there | 0 at 100, likewise |
| **Split only where the queue has room** | 20 of 20, three runs | 0, 0, 0 | 0 |

With whole buffers, all eight TCP cells with a fault were right, and both healthy ones inconclusive: the bulk flow had 1 forward mark in 60 s. A connection's counters start at its first mark, and are compared between marks.
To clear such a flow, both ends would need counters that start and align without one, which was not built. The split stays, and a short queue gets whole buffers.

## Cost

`BenchmarkPath` on 5 cores of a busy Xeon VM with Linux 7.3: three alternating rounds, forward traces only, and whole buffers on the link, as NICs with segmentation and receive offload show them.
Tracepoints belong to the kernel, so each agent's programs also run for the guest, the router and the other host. The mode `foreign` has agents only on two unrelated hosts, and measures that.
It also contains the dispatch of the tracepoints that a real host would have, so the true cost lies between the two comparisons. Each percentage is the median over the rounds.

| mode | VXLAN, Gbit/s | against off; foreign | p99 of 32 KB; of 64 bytes, µs | Geneve, Gbit/s | against off; foreign | p99 of 32 KB; of 64 bytes, µs |
|---|---|---|---|---|---|---|
| Off | 19.1 (19.0 to 20.1) | | 33 (31 to 36); 14 | 17.5 (17.2 to 20.0) | | 42 (40 to 50); 21 |
| Foreign | 17.2 (16.5 to 18.1) | -10% | 38 (29 to 38); 17 | 15.8 (15.4 to 19.6) | -9% | 50 (44 to 58); 24 |
| Idle | 17.4 (16.9 to 18.7) | -12%; +3% | 39 (28 to 43); 20 | 15.7 (15.4 to 15.8) | -11%; 0% | 47 (43 to 50); 25 |
| Whole buffers after one mark | 17.6 (15.8 to 19.7) | -12%; -3% | 54 (46 to 69); 26 | 14.2 (13.9 to 14.9) | -19%; -11% | 58 (49 to 60); 30 |
| Tracing | 16.0 (15.5 to 16.9) | -16%; -7% | 39 (31 to 43); 25 | 13.7 (13.5 to 14.2) | -23%; -15% | 56 (50 to 60); 30 |

An earlier VXLAN run had 9.7 (6.2 to 12.3) Gbit/s traced against 16.5 (8.8 to 17.2); 40 agents of other tests started during it. A run on an idle machine exceeded its timeout, and gave no figures.

**Both goals are missed by both designs:** the throughput falls by over 2%, and the median p99 is above the range of the untraced runs. The split is not the cause. It concerns 1 in 3,000 buffers, and has
under 0.1% of the samples in its own programs. `perf record` on the traced VXLAN sender, with other agents on the machine:

| where | share of the samples |
|---|---|
| `net_dev_start_xmit`; `net_dev_xmit`; the kernel's dispatch | 4.5%; 2.6%; 3.2% |
| Ingress of the port; of the underlay | 2.1%; 1.8% |
| Egress to the underlay; to the port | 1.2%; 0.8% |

No instruction has over 0.25%. A buffer takes about 27 µs, so 2% is 0.5 µs for eight program runs, of which six parse its headers.

| option | why not |
|---|---|
| Attach the transmit tracepoints at the first mark | That packet would be a gap, and it may be the only one. `--arm-ahead=false` has the gain without that. |
| Count at tc egress alone | A drop that the kernel does not show would be blamed on the link. |
| Function entry hooks | The test machine refuses them, and they too run for every namespace. |
| Pass the egress program's result to the tracepoint | A later filter may change the packet, and comparing its bytes takes half of the gain (estimated). |
| No MTU check for a flow of only buffers | It saves at most 0.4%, and a marked single segment could then meet an outdated MTU. |
| One lookup for a CPU's three transmissions ([patch](experiments/one-transmission-lookup.patch)) | Its gain was not measured, nor the verifier's work on 6.1. |

## A killed agent lost whole buffers

An audit on saturated cores lost 184 packets, which is 4 buffers of 46 segments. The kernel detaches the programs of a killed process one by one, so the underlay's could still redirect a buffer when the
splitter's no longer returned it. A test that retains the underlay's program lost every segment. The returning program is now a tc filter, which outlives the agent. That this caused the 184 is not proven.

## The 16-byte mark is still needed

| it alone serves | because |
|---|---|
| A receiver of 0.3.0, or with the agent for Open vSwitch | Neither reads the TTL, so each trace toward it would be `mark_lost`, also during a rolling upgrade. A sender does not know its peers' agents. |
| A Linux hop after such a sender | It forwards the option, which needs the same program and the next link's MTU. |
| An underlay that resets the TTL, and `ttl inherit` | The compact mark vanishes, or is refused. |
| Fragments at a host with connection tracking | Compact visits of fragments become gaps. |

Sending it only up to 1,280 bytes would remove the MTU probing from this agent, and lose those four cases for large packets. The agent for Open vSwitch uses the same probing code, so little would be deleted.

## A test that depended on timers

`TestShaperThatSegmentsABufferDropsTheMarkedSegment` failed on some cores with one gap, once after 50 s, and in none of about 140 runs on others. That fits a packet that a timer sent while
[the kernel skipped the tracepoints](linux-agent.md#the-missed-packet-the-kernel-skips-tracepoints), which is a gap after 30 s. The test now sends nothing from a timer, and still fails without either fix that it covers.
