# The compact mark in the Linux agent

The split of TCP buffers that this describes has since been [removed](whole-buffers.md).

## Problem

With real guests and default settings, 0 of 20 traces on plain VXLAN and 0 of 8 on OVN at an MTU of 1,442 had the right answer. No packet of a bulk TCP flow could be marked,
because the kernel passes buffers of up to 45 segments. [compact-mark](compact-mark.md) has the protocol; this is the kernel's side.

## Decisions

| question | choice | rejected |
|---|---|---|
| Which ports are tunnels | An array by UDP port, filled from the interfaces | Fixed ports: flannel's 8472 gave `records_incomplete` |
| Which TTLs are marked | 32 to 160, and from 224 | A lower one: the marked packet would pass routers that drop its neighbours. Only 64: it excludes 128 and 255 for no reason. |
| Keys of marks | A hash table that evicts nothing, swept every 5 s | An LRU table forgets keys under load. An array of times without keys would refuse 1.4% of the marks at 15,000 live keys (calculated). |
| One segment of a buffer | Redirect to a macvlan interface with `gso_max_segs 1`, and back from below it | A veth queues the segments, so later buffers overtake them. Marking whole buffers spends a cap of 300 on 7 of them. |
| The slot after the tunnel's receive offload | Restore it by flow and sequence number, from 16 entries for each CPU | Keeping the segment out of the buffer: every means either changes the packet or reorders it |
| Two marks in one merged buffer | The first hop keeps a flow's marks 64 KB or 10 ms apart | Chained slots, over which every later program would loop |
| Whether VXLAN flooded a packet | Hold its leave for one round, and count the peers that got a copy | The forwarding database does not show how many default peers there are without a dump |
| Whether a qdisc has room for the segments | Its limit from each refresh, and its length from the kernel's memory at each split. For the lockless `pfifo_fast`, the entry half a ring ahead of the producer. | Only the refresh: a queue that filled in between dropped unmarked segments. The flags of a lockless qdisc: they show only whether it is empty. |
| Whether a compact arrival is in the fingerprint ring | The kernel adds each, and the agent removes a claimed one by its stamp | Claims in the kernel: a second table of selectors. An entry that the agent adds: a lost event would leave none. |

## What failed

| guess | how it showed | fix |
|---|---|---|
| What loads on Linux 7.3 loads on 6.1 | The port's program took 4,017 steps of the verifier on 7.3, and over 1,000,000 on 6.1. It had taken 878,369 there before. | Copying the event onto itself makes the verifier forget its constants: under 55,000 steps on 6.1 and 6.12 |
| Parsing again would let the verifier forget the first parse; fewer branches in the loop would help | 718,108 steps on 6.12, and over 770,000 with fewer branches. The second parse was itself the cause. | Removed |
| A drop's reason is a reason | Behind a shaper, 65 of 152 marks had no outcome. On 7.3, segmentation overwrites the qdisc's reason in `skb->cb` with the offset of the MAC header. | Such a reason is read as `QDISC_DROP`. That also repaired the counts of UDP buffers. |
| A buffer is dropped once | `tbf` frees the buffer without a reason before its segments, so 9 of 50 drops were `unknown` | The segment's drop replaces the buffer's |
| The agent's hooks count the false marks | Not those beyond a peer's rate or after a lost event, and no ring had any | The kernel counts each compact mark that it does not report |
| `skb->mark` stays in the host | VXLAN with `gbp` sends it in its header, and a router that filters by group policy dropped the marked packet | Such a host uses `skb->tc_index` |

## Results

`connectors/vxlan-matrix` has 20 of 20 cells right (three runs), and `connectors/ovn-default-mtu-matrix` 8 of 8 (two runs on 6.12). The guests lost no packet that no fault explains.

`BenchmarkPath`, on 4 cores of a busy Xeon VM with Linux 7.3, at 10 marks a second. Medians of 7 alternating rounds for VXLAN and 5 for Geneve, with their ranges. Both hosts share one kernel.
The VXLAN underlay segments every buffer, and the Geneve one passes them whole.

| agents | VXLAN, Gbit/s | 32 KB write, p99 µs | Geneve, Gbit/s | 32 KB write, p99 µs |
|---|---|---|---|---|
| Off | 5.9 (4.6 to 7.0) | 87 (66 to 111) | 21.7 (15.7 to 24.9) | 30 (24 to 65) |
| Idle | 5.4 (4.0 to 6.0) | 91 (78 to 130) | 19.5 (17.2 to 22.5) | 41 (29 to 48) |
| One mark, then only counters and fingerprints | 4.9 (4.3 to 5.7) | 138 (111 to 160) | not run | |
| Tracing | 4.2 (3.4 to 4.8) | 156 (103 to 165) | 18.3 (12.7 to 18.7) | 46 (39 to 68) |

**The goal of 2% is missed:** in the median round, tracing cost 26% on VXLAN (37% in an earlier run) and 16% on Geneve, on a path that the CPU limits. The split's own share is below this noise. Most of the
delay comes without any split: the median write took 74 µs after one mark and 71 µs with marks, against 47 µs.

### Where the time goes

The guess was the receiver's counter and fingerprint for each segment. That is about half. `perf record -g` on the thread that writes 32 KB, with the range of three alternating runs:

| share of the samples | before | after |
|---|---|---|
| The underlay's ingress program | 11.8 to 13.4% | 9.6 to 10.4% |
| All of the agent's tc programs but the probe filter | 14.3 to 15.8% | 12.5 to 13.2% |
| The same for writes of 64 bytes | 8.9 to 10.1% | 7.7 to 8.9% |
| The two transmit tracepoints | 11.1 to 17.6% | 10.4 to 13.7% |

Half of the tracepoints' time is the kernel's dispatch. They run for each segment that the router sends, once for each agent on the machine, and unrelated tests had agents running too.
Idle agents therefore cost 12 to 23% of the throughput. With receive offload on the underlay interface, a buffer already is one ring entry: the ingress program had 1.6% of the samples,
and iperf3 6.6 Gbit/s (5.8 to 6.8) without agents, 5.5 (5.3 to 5.5) with idle ones and 4.9 (4.7 to 5.1) traced. Joining entries in the program was not built, because it would help only a host without that offload.

| change, each on top of the previous ones | `BenchmarkClassifiers`, fingerprinted flow, two runs | kept |
|---|---|---|
| None | 340, 369 ns | |
| Skip the empty table of foreign addresses | 354, 389 ns | No |
| The tc programs read headers in place, without `bpf_skb_load_bytes` | 248, 248 ns | Yes |
| The tracepoints copy all headers at once ([patch](experiments/tracepoint-header-copy.patch)) | Not covered. Their reads fell from 0.7 to 0.3% of the samples. | No: 470,000 steps of the verifier on 6.1, against 226,000 |
| A hash is one expression | 234, 264 ns | Yes: it is less code |

From guest to guest the gain is below the noise. In three alternating rounds, traced iperf3 had 3.4 to 3.7 Gbit/s before and 3.5 to 3.7 after, against 5.1 to 5.5 without agents, and the p99 of a write
was 126 to 148 µs before and 150 to 195 µs after, against 88 to 101. The goal is still missed. The next step is to measure with a kernel for each host, and then to attach the tracepoints for less of the time.

## A kill during a split

One audit run lost 184 TCP packets, which is 4 buffers of 46 segments. The kernel detaches a killed agent's programs one by one, and ecf131c7 keeps the splitter's. To see whether that was the cause, the audit's `real-hosts`
network got a second, untraced iperf3 flow on the same hosts. The first had traces of 100 marks a second throughout. Each run had 10 faults, on 4 saturated cores, and each flow sent 444,000 to 476,000 packets.

| build | faults | traced flow lost | untraced flow lost |
|---|---|---|---|
| Without ecf131c7, two runs | The sender's agent is killed | 468, 280 | 0, 0 |
| With it | The same | 0 | 0 |
| With it | The receiver's is killed, and both are paused and stopped | 0 | 0 |

## Open

- The segments of a split buffer hold up to 44 more entries until they leave. A queue that goes from half full to full in that time drops as many more packets.
- The fragments of a datagram arrive as separate compact visits. A host that reassembles them keeps one slot, and the others become gaps.
- Physical NICs, and the depth of the transmit recursion over a VLAN on a bond, are not tested.
- In a bridge that stands in for the macvlan interface, the host's own bridge rules see the segments.

## Details at 0.4.0

The manual has these in shorter form.

### The compact mark (linux.md)

A packet that cannot take the Geneve option leaves with the compact mark. That needs an outer TTL from 32 to 160, or of at least 224, and no `ttl inherit` on that UDP port.
Give a route with `encap ip` a `ttl`, because Geneve sends 0 otherwise. A compact mark from an address that is no peer, or beyond 10,000 a second from one peer, is a gap in all traces of the host.
Such a packet counts as unmarked in the receive counters and the fingerprints, and so does one whose flow no trace has claimed.

One random segment of a TCP buffer takes the mark. The agent splits that buffer in the interfaces `hoptrace-split`, `hoptrace-out` and `hoptrace-peer`, which it adds and removes: a macvlan interface, or without
that driver a bridge, on a veth pair. The segments keep their order, are delayed, and each take an entry of the underlay's qdisc. Buffers therefore take no marks, and the agent logs why, unless at the last refresh each such qdisc
limited bytes, or had 1,000 entries for a flow, was at most half full and had dropped nothing. `fq` has 100 by default; raise its `flow_limit`.
The programs also read the interface's qdiscs before each split. If one is then more than half full, the buffer leaves whole, and its mark is missing. That also happens with more than 512 transmit queues.
