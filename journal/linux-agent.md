# The Linux agent

## Problem

No switch that a cloud runs could start a trace. A prototype had shown that tc and tracepoint programs can follow a packet through
unmodified OVN. Open were: who decides to mark, what proves a send and a drop, how programs are written without a C compiler, and how
to test on a kernel without a Geneve driver. All timings below are from a 32-core VM at a load of 80 to 150, on which an empty program takes 35 ns.

## Who decides to mark

| option | for | against |
|---|---|---|
| The sampler in the kernel: grants, rate and window in a map | No wake-up for each mark | The cap, the fair sample, rate groups and the switch's limit are written twice. A dead agent's programs go on marking. |
| **One offered mark at a time** | All of that stays in package `agent`. One atomic exchange takes or withdraws the offer. A paused agent marks at most one more packet. | The rate is bounded by the round trip through the ring buffer. 200 marks a second were tested. |

The ring buffer's space is reserved before the offer is taken. Otherwise a full ring would use an ID that the agent never hears of.

## Where the option is added

Reasoned from the kernel's source, not built: inserting 20 bytes at the underlay with `bpf_skb_adjust_room` needs no Geneve driver and keeps the
C bit. But `csum_start` does not move. With OVN's `csum=true` and a tenant's packet whose checksum is final, it points at the outer UDP header,
so the NIC would write a checksum into the options. A program cannot read `ip_summed` to tell the cases apart.

So the option goes into the tunnel metadata, and the kernel builds the header. That clears the C bit. Setting it again with
`bpf_l4_csum_replace` is wrong for a checksum that local checksum offload has finished. Instead the option carries the bit in a reserved bit of
its own header, and the underlay's program moves it. Both bytes have odd offsets, so no checksum changes in any offload mode. The OVN test
verifies the bit and the outer checksum of the captured packets.

## What proves a send

| option | why not |
|---|---|
| tc egress, with the record held back for a while | No time proves that a qdisc will not drop the packet. Flow counts would include the packets that a queue then drops, and so put the loss on the link. |
| `net_dev_start_xmit` alone | A TAP with a full ring and a busy driver come after it. |
| **`net_dev_start_xmit` reads, `net_dev_xmit` confirms** | Chosen. The cost is two tracepoint programs on every transmission of the host. |

A tracepoint cannot read a paged header. Such a packet voids the counters of leaving packets, which then report nothing.

The packet is recognized by a slot number in `skb->mark`. Its address as the key was rejected: an upcall changes it, and a freed address would
pass a mark to an unmarked packet. A reply can inherit `skb->mark`, as with `fwmark_reflect`, so the slot also has the IP ID and the sequence number.

## What proves a drop

Only `kfree_skb` with a listed reason, after 50 ms in which no other copy has appeared. Everything else ends as a gap after 4 s. A wrong guess:
a port without carrier drops in the `noop` qdisc, with the reason of a full queue. The first version said `queue_full`; the program now reads the device's state.

The kernel does not say which rule dropped. For nftables, rule tracing for marked packets gives the handle as it stood. For OVN the agent runs
`ofproto/trace` afterwards. Tracing the packet as it arrived would evaluate ACLs on a load balancer's address, so it uses the tuple and the connection
state at the drop. A flow that is younger than the packet explains nothing.

The first OVN run left every denial unproven. `ovn-nbctl --name` turns an ACL's log on, and a logged packet is consumed by the upcall with no event. That case is
now a test of its own. One or two packets at the start of a denied flow are unproven too, because the longer option misses the flow cache.

## Writing the programs

Raw `asm.Instructions` with hand-assigned registers were not tried. A small builder keeps all variables on the stack and takes layouts from Go
structs, so each piece stands alone. The conformance suite passed on its first run.

| step | steps of the verifier for the port's program: 7.3, 6.12, 6.1 |
|---|---|
| Stack accesses through a copy of the frame pointer | loads; loads in over 2 minutes under emulation; "infinite loop detected" |
| Each access names the frame pointer | 1,645; 502,094; not finished after 2 minutes under emulation |
| Two flat loops of 16 and 64 in place of 16 × 32 | not measured; 81,012; 233,490 |

The newest kernel hid both problems. Only the test under QEMU showed them.

`features.HaveProgramType(ebpf.Tracing)` tries a function entry hook, which the test machine refuses, so every test skipped and the package passed.
The check now loads the kind of program that the agent uses.

## Cost of an unmarked packet

`go test ./internal/datapath/linux/hooks -bench .`, in ns, with the empty program's 35 included. Each column has the earlier changes.

| program | underlay reads in place | use counts by port and network | all headers read in place |
|---|---|---|---|
| Idle port | 36 | 36 | 39 |
| Idle underlay | 40 | 40 | 43 |
| Another flow at a port with 5,000 samplers | 222 | 215 | 146 |
| Another network while a flow is counted | 315 | 40 | 41 |
| The traced flow at its port | 252 | 310 | 239 |

The last column was reverted (`experiments/ebpf-direct-reads.patch`). Each read then has two paths, and 6.1 and 6.12 had not verified the programs after 200 s under
emulation, against 12 and 20 s without. The rest is the kernel's hash of keys of 72 and 88 bytes. The kernel's own run-time statistics were useless here: they include the
packets of every other process at the tracepoints, and gave 2,500 to 4,500 ns for empty programs.

## A Geneve driver for the lab

The test machine's kernel has none. Decapsulating in a program leaves a segmentation buffer's tunnel flags set, so it could not be encapsulated
again. The lab uses the VXLAN driver on Geneve's port, and converts the 8 bytes of header. At first its encoder ran after the agent's egress program, which then
saw VXLAN, reported no packet as queued, and called a full transmit queue a receive queue. The checker rejected those two verdicts.

## Counts that were too high

With the new verdict core, 2 of 7 runs and then 3 of 10 had a `missing_count` of 1 to 3 for a flow that lost nothing there. The captures showed two causes.

- **Reordering.** Packets sent back to back pass the hops on different CPUs. The first marked packet takes 50 to 250 µs to create its counters, and others overtake it.
  The captures now give the ledger the packets that changed places with a marked one. A hook runs after its capture, so such a packet counts for the previous hop or link too.
- **Unexplained.** A counter of leaving packets misses one isolated packet, at one hop or at all six. It was seen in `curl` flows and behind a shaper, which both send from timers.
  Two guesses were wrong, or at least not reproduced: 684,000 packets while another agent attached and detached, and 15,000 from a shaper's timer on a CPU
  that was busy with map system calls, were counted exactly, with `recursion_misses` at 0. It failed 2 of the last 10 runs, at a load of up to 240.
  The next section has the cause.

## The missed packet: the kernel skips tracepoints

The failing runs had a clue that had been read as two faults. The trace whose hop `hv-a` missed one packet also had one *marked* packet with no outcome at
the last hop, or with no drop event at the firewall. So one packet was missed by every tracepoint program of six agents, and by no tc program.

`experiments/skipped-tracepoints.go.txt` sends packets from the timers of 16 shapers, and counts them at `net_dev_start_xmit` and at the peer's tc ingress, by the
process that the interrupt happened to hit.

| run | received | seen by the tracepoint | `recursion_misses` |
|---|---|---|---|
| 1 | 366,400 | 365,740 | 0 |
| 2 | 432,000 | 431,372 | 0 |

In the second run, 607 of the 628 were received while one of 499 interrupted processes was current, and the tracepoint never ran in that one. The test machine's
kernel evidently runs no tracing program in that process; which it is and why was not examined. The earlier experiment probably missed it because its CPU was kept busy by one process.
The miss was not seen on another kernel, but any kernel skips a program that interrupts itself, which `kfree_skb` can. The agent had assumed that a tracepoint always runs.

| option | why not |
|---|---|
| Void the counters when `recursion_misses` rises | It stayed 0. |
| Count at tc egress, less the drops that are seen | A skipped drop would then be blamed on the link. A packet without an event may have been sent or dropped. |
| Compare totals for each interface | Needs no parser, but one packet of any flow voids all counters, and several transmit queues break the order. |
| Prove the send from the interface's and the qdisc's drop statistics | It would also save the marked packet. But a filter that redirects a packet counts no drop, and the time of the send stays unknown. Not built. |
| **Count each flow at tc egress too, and give a count only if the two agree** | Chosen. It replaced the host-wide count of unreadable packets. The cost is a second parse of each packet of a traced flow. |

A marked packet stores the number of packets that entered the qdisc up to it, less the drops. When it is sent, the counter must have reached that number. Drops while it waits
are ignored, so a head drop withholds one record's count and never hides a miss. The first marked send fixes the offset for packets that were queued before the counter
existed. If another CPU overtakes that packet, the counter is withheld for no reason. A marked packet that the kernel hides is still a gap after 30 s, which
is true but makes a healthy trace inconclusive.

With this fix, two sets of 10 fresh seeds had zero gates and were 100% conclusive. A third, after `no_loss` began to require that pauses of marking are covered, had zero gates; two simultaneous runs lost 3 and 5
healthy traces to `sample_incomplete` while two emulated machines booted. Seven of the eight were pings, whose replies never have complete counts here. A fourth set had zero gates and one such ping.
The remedy would be a reply selector with the echo identifier, which the protocol lacks.

## Pings behind a NAT

Once verdicts read the deficits of single hops, the four healthy pings ended as `unsampled_loss`, with half of the packets missing at the load balancer. Behind the NAT they share a
tuple, and the balancer sent two to each backend. The counts had always been wrong there; the lab does not check those of pings. The counter's key now has the echo identifier.

## The prefilter

Other flows of a traced port or network paid for the parser and three hash tables. Now a linear hash of the headers, read in place, indexes an array of use counts. There are
five probes: the scope alone for prefixes, and the four combinations of wildcard ports. Unlike the reverted direct reads it only chooses between skipping and the
unchanged parser, so 6.1 and 6.12 verify the programs in the same 20 s. The first hash omitted the protocol, so a traced ping would have sent all traffic between its two addresses to the parser.

On an idle machine, old and new code alternately, three runs each. The path figures are the p50 of a 64-byte packet across two hosts on one kernel, as the median of five rounds in each run.

| | before | with the prefilter and the second count |
|---|---|---|
| Another flow at a port with 5,000 samplers, ns; an empty program takes 30 | 202 to 204 | 39 to 40 |
| The traced flow at its port; on the underlay, ns | 284 to 285; 430 to 439 | 285 to 286; 348 to 356 |
| Path: off; empty programs, µs | 12.64 to 12.66; 14.11 to 14.22 | 12.61 to 12.64; 14.05 to 14.10 |
| Path: idle | 14.25 to 14.50 | 14.25 to 14.41 |
| Path: another flow is traced | 15.81 to 15.87 | 14.74, 14.76, and 18.57 in a run whose CPUs waited 4.8 s for the host |
| Path: this flow is traced | 16.00 to 16.11 | 16.78, 16.80, and 23.18 in that run |

The two changes were not measured apart, but they touch different rows: the prefilter saves other flows 1.1 µs, and the second count costs the traced flow 0.7 µs. On the underlay the use counts
also spare three of the four lookups of requested counters. The traced flow misses the aim of 100 ns over an empty program by 150 ns at each hook. Reading in place gained 70 ns earlier; the rest would need tables without the kernel's hash.

## The idle cost is the hooks

The gap of 6 points between idle agents and empty programs was the busy machine's noise. On an idle one it is 0.18 µs over 21 runs of programs, or 1.4 points, while the empty programs take 1.44 µs. The mean rate
is still noisy there, so the benchmark now has a p50, sockets that do not wake Go's poller, and changes paired by round. Three 4-core VMs were tried first and did not finish 15 rounds in 300 s.

Only fewer hooks can lower that cost.

| option | result |
|---|---|
| Attach the tracepoints at a host's first marked packet | Not built. That packet would have no outcome, so nearly every healthy trace to an idle host would be inconclusive. |
| Do without `net_dev_xmit`, and take the absence of a drop as the send | Not built. A skipped drop would blame the link. |
| **Attach them while the agent has a rule** | Built. With `--arm-ahead=false` the idle p50 is 12.94, 12.96 and 13.51 µs against 12.64, or 2.5%. The default has a standing rule, and stays at 13%. |

Arming ahead stays the default: the wait for a verdict is the main figure, bulk throughput does not change measurably, and two real hosts run 6 of the benchmark's 16 tracepoint programs. One run of `linux` in each mode gave a
wait p50 of 4.8 s with arming ahead and 5.8 s without, on a busy machine.

## Newer OVN, and the QEMU test

Linux 6.1 passed the test on its first run after readings were always given. OVN 25.03 was tried from a Debian 13 root under 6.12. Its ACLs set a register and a later stage drops, so
the agent walks back to the `eval` stage. Open vSwitch 3.5 also executes the drop of an upcalled packet in the kernel. That packet has no connection, was explained as invalid, and
became a second loss site with the reason `unknown`. It is now unproven, as on 3.1.

A second agent in one namespace would have read the first one's slot numbers in its own table, so an abstract socket now locks the namespace.

Three of about fifteen boots of 6.12 panicked with `Oops: int3` in their first 5 s, before the test had started. The instruction at the fault was already a no-op, so one emulated
processor had run stale code while another patched it. Emulating on one thread should avoid that at several times the duration; the machine is booted again instead, and only after that panic.

With the router and the stricter premises of `no_loss`, three runs at a host load of 60 to 150 failed on healthy flows, as `tracer_unavailable` or `hop_stalled` with every packet delivered. The emulated machine had really
stalled for over 2 s. The test now lowers the priority of one-shot commands, emulates a cheaper processor, and repeats such a trace up to twice. The gain of the first two was not measured, because the load changed more than they could.

## Probes

Not built. The agent could inject a frame at a port, but the datapath is unmodified. Connection tracking would commit the probe, which opens a stateful ACL for replies. A rule that
rejects it sends the guest a reset for what may be a live connection. A hop whose agent has just died would deliver it. None of these can be excluded from outside the datapath.

## Readings behind a queue

A drain waits only for marked packets, so the agent at first withheld a counter's reading if its last marked packet had waited over 10 ms. On the slow
emulated 6.1, two healthy traces then ended as `records_incomplete` with every packet delivered, most likely because they waited for that reading. The verdict
core already allows for the delay of marked packets, so readings are now always given. Later the drain began to wait up to 1 s for the unmarked packets in a qdisc, and the verdict
stopped waiting for a counter that has no reading, so a reading is withheld only if it lacks a packet.

## Healthy traces that ended as `sample_incomplete`

3 of 20 runs on a loaded machine had such traces, and the reply selector got the blame. That was one of two causes. Both need a pause of marking, which a slow store
gives: the grants are late. Six runs at a load of 60 had no miss, and two runs that shared two cores were so slow that the kill fell into every sample. Pausing the three
controllers for 0.5 to 0.8 s, 12 times during the first samples, reproduced it at once.

| build | runs with those pauses | runs on 3 or 4 shared cores |
|---|---|---|
| Before | 2 of 2 lost all four healthy pings, in the reply direction | |
| With echo identifiers | | 2 of 6 lost one or two healthy traces, `curl` too, in the **forward** direction |
| With both changes | 0 of 7 lost any | |

**The replies of four pings.** The reply sampler matched all clients behind the NAT, while a trace has the counters of one identifier, so its counts were always partial. It
could also have blamed a drop of another client's replies.

| option | why not |
|---|---|
| The identifier as a port of the tuple | It changes `Tuple.Hash`, which is part of the protocol, and every stored flow. |
| A field of `PacketFilter` | The filter also goes to the requested counters of each link. A NAT may rewrite the identifier, and a counter that sees nothing blames a link. |
| **A field of the delivery, the origin and the sampler** | Chosen. An agent that reports none is asked for none. |

It is used only behind a source NAT, like an exact port. Several identifiers make the flow a wildcard, or a repeated `ping -c 1` would get "no replies". Its replies
are no longer sampled there; before, they were sampled together with other clients'. Package `agent` now counts by identifier, as the kernel's table did, so several pings of one VM
have partial counts. The lab now checks the counts of pings behind a NAT against the captures.

**The tail.** A forward sampler that has used its IDs stays open until it learns that no more will come, which took 1 s. The packets of that second lie outside the sample's period. They are compared
by readings of different times, so 33 to 53 of about 130 packets were uncertain, and the bound on the loss in a pause of 16 to 18% charged all of them to the period. Between the marks the counts were exact.
The simulator shows it with Poisson traffic and a store delay of 0.3 to 1.3 s: 15 of 120 traces before, and none after.

The balance now has the counts between the marks apart. The first version used them for any sample, and the regression `idle-window-after-a-restart` gave a wrong `no_loss`: its period
went on after the last mark. They now count only if the period ends at the last mark, one pair of counters covers it, and no end has restarted. On 6,000 random schedules
neither build failed, and 3 more of 28,819 traces were `no_loss`. Dropping the tail from the evidence was rejected, because it shows a loss that begins after the last mark.

`TestLinuxScenario` then passed 10 consecutive runs at a load of 45 to 100, and 9 of 10 on the merged code. No healthy trace was inconclusive in either set. In the failure (seed 362081740),
a TCP flow on a link with 25% loss ended as `mark_unverified`, with 19 packets unproven and 60 delivered. The test keeps no history, so the cause is unknown. A guess is that the sender
withheld its leave counter early, after a skipped tracepoint, and the few remaining counts showed no loss.

Left alone: with a store delay of 1.2 s, a simulated reply sample of 40 packets took 25 s, because its grants stay small.

## The OVN test without repetition

Repeating an inconclusive trace could hide a fault. A thread with real-time priority on each emulated CPU now measures when the host did not run it. With the emulator
stopped for 3 s of every 7, it measured 44 to 47% of each trace's time, and healthy traces ended as `hop_stalled` with periods that those stalls covered. Without that it measured at most 1.4 s in a trace.
The measurement cannot tell the two hosts apart, because they share the machine.

Two kernels at once on two cores took 9 minutes to reach the first trace, where one alone passed in 95 s and, in a busier period, in 500 s, so a small machine now boots them in turn.

## Details at 0.4.0

The manual has these in shorter form.

### Linux and OVN (linux.md)

`hoptrace agent linux` makes a Linux host a full hop: it starts traces, logs arrivals, departures and drops with their
reasons, and keeps flow counters, for IPv4 and IPv6. It attaches eBPF programs around the kernel's datapath, which may be
OVN, kernel Open vSwitch, a bridge or routing, and changes no flow, route or rule of it. It leaves one tc filter on each underlay interface.
The tunnels are VXLAN or Geneve, on any UDP port.

| kernel, with BTF | what is proven |
|---|---|
| 6.6 or later | Everything below |
| 6.1 to 6.5 | No drop inside Open vSwitch, except after an upcall: other such packets are unproven, and the verdict is `records_incomplete` |
| Before 6.1, without a backport of `BPF_F_TUNINFO_FLAGS` | Nothing: the agent refuses to start |

### Without OVN (linux.md)

Both files are read again at each refresh, and add to what `--ovn` finds. A denial by nftables names the chain and the rule,
with its comment, by its number in `iptables-nft` or else by its handle. `rule_id` is its comment in nftables, or else its handle. A chain's policy or final catch-all rule is a default deny. If a rule of that table was deleted before the agent had recorded the drop, as in a reload, or several rules dropped copies of the packet, the denial has no rule.
For that the agent adds the tables `inet hoptrace` and `bridge hoptrace`, which turn on
rule tracing for marked packets, and runs `nft`. With `--nftables=false`, without `nft`, and for iptables-legacy and ingress chains, the drop is `netfilter`, without a rule.

### Flags (linux.md)

| flag | default | meaning |
|---|---|---|
| `--switch-id`, `--certificate-directory`, `--listen-address` | required | As in the inventory. With `--enrolment-server` and `--join-token-file` the agent enrols. |
| `--ovn`, `--peers-file`, `--ports-file` | one of the first two | The sources of peers and ports. |
| `--ovn-northbound` | `$OVN_NB_DB` | The northbound database's addresses, for the IDs of ACLs. |
| `--run-directory` | `/var/run/openvswitch` | The sockets of Open vSwitch. |
| `--tunnel-interface` | | Interfaces that send Geneve from tunnel metadata. Those of type `geneve` are found. |
| `--ring-kib` | 16384 | The kernel's buffer of events. It holds about 26,000 marked packets while the agent is paused. |
| `--fingerprint-count` | 1048576 | The entries of each of the two rings of fingerprints, at 24 bytes each. |
| `--refresh-interval` | 2s | How often interfaces, peers and ports are read. |
| `--refusal-period` | 0 | For how long an agent that refuses its host at its start tells `hoptrace check` why, before it exits. The unit sets 20s. |
| `--record-file` | | A file on a tmpfs in which records outlive a restart. The unit sets it. |
| `--metrics-address` | off | Serves `/metrics`, without TLS or authentication. |
| `--arm-ahead` | true | With false, a hop keeps records only for traces that a collector has subscribed to, and detaches its tracepoints 2 to 6 s after the last. An idle host costs less, and a trace waits for its hops to be armed. |

### Hooks (linux.md)

| hook | job |
|---|---|
| tc ingress of a port | Matches and counts, and takes the one mark that the agent has offered to each sampler |
| tc ingress of the underlay | Verifies the mark or restores the TTL, and counts. A packet for another host's address, as a flooded one, is no arrival. |
| tc ingress of a tunnel interface | Finds the marked segment after receive offload, and reports a marked packet that came by an omitted underlay interface |
| tc egress of the Geneve interface | Appends the option to the tunnel metadata, if it fits the path's MTU and the destination is a peer |
| tc egress of a port or the underlay | Counts the packets that enter the qdisc, reports a marked one, and restores the C bit or sets the compact mark |
| `net_dev_start_xmit`, `net_dev_xmit` | Count and log `leave`, after the qdisc and only if the driver has accepted the packet. For a port that is a VLAN, a bond, a bridge or a tunnel, that is the driver below it. |
| `ovs_dp_upcall`, with `--ovn` | Reports a marked packet that Open vSwitch gives to user space. The module cannot be unloaded meanwhile. |
| `kfree_skb` | Reports the drop of a marked packet with the kernel's reason, and counts a qdisc's drops |

Between the hooks a marked packet carries a slot number in `skb->mark`, which survives NAT, copies and upcalls. A slot is free 50 ms after its
packet's last send or drop, or when that packet becomes a gap. Without a free slot a packet is not marked, or its arrival is a gap. No program
changes an unmarked packet. The tracepoints ignore other network namespaces. A watermark follows an RCU grace period, and
waits for each marked packet that has arrived to have an outcome. It waits up to 1 s for unmarked packets of the trace's flows in a qdisc. The NIC's receive ring counts as part of the link.

The kernel may skip a tracepoint's program, but never a tc program. A count of leaving packets is therefore given only if every
earlier packet that entered the qdisc was seen to be sent or dropped; otherwise the verdict's counts are partial. A port that sends on other interfaces counts the packets that enter it, and gives
that count only while it and those interfaces are up, and have dropped and queued no packet of any flow. Pings are counted by their
identifiers, and a trace uses the counters of the first ping that it marks.

| situation | reported as |
|---|---|
| Full qdisc or TAP ring, no route, a blackhole route, no neighbor, TTL, MTU, link down, meter | A drop with that reason. A shaper is named with its rate. |
| Other drops for which the kernel gives a reason | A drop with its reason, and the kernel's name for it in `detail` |
| Netfilter drops a packet without a connection while the connection tracking table is full | `connection_table_full`. The agent then adds the table `inet hoptrace_exemption`, which exempts a collector's repeated SYN from tracking. The host's firewall must accept the agent's port in any connection state. |
| No event for 4 s, or for 30 s in a qdisc: an upcall that no rule of OVN explains, an erased `skb->mark`, an unlisted port, a packet that a socket of the host accepts, a skipped tracepoint, a fragment that waits for reassembly | Gap. It hides no arrival, so the link to the host can still be named. |
| The drop of a flooded or mirrored copy, or beside one that left | A drop with the port for which it was bound. The drop of a copy for another port than the destination's is never the cause of a loss. |
| A bridge floods a frame, and omits a port that is down | `port_down` at that port, from the next refresh on |
| A drop while another copy left by an unlisted interface; a frame for another Ethernet address at a promiscuous interface | Gap |
| A full event buffer; a drop by netfilter whose verdict a full socket has lost; a mark from an address that is no peer | Gap. On OVN, a packet with the 16-byte mark from an address without a tunnel is dropped as `unknown_tunnel_source`. |
| The agent is paused | Marks are forwarded, and logged later with their times. A first hop marks one more packet, and reports a stall. |
| The agent exits or crashes | Forwarding goes on, without marks, and the trace sees a restart. Before 6.6 the programs of a crashed agent keep running until the next one replaces them. |

### The underlay's MTU (linux.md)

The Geneve option adds 20 bytes, and the underlay may carry less than the host's interfaces. The agent therefore measures the MTU toward a peer with ICMP echo requests that
must not be fragmented: at once if it has at most 256 peers, and every 30 s while it sends that peer marked packets or packets of about 1,000 bytes or more. A packet that only the option
would take above that MTU gets the compact mark, and so does one above `--min-underlay-mtu` until the peer has answered.
A few more requests check each of up to 256 paths with such large packets before a sampler opens, which delays that by a round trip and at most 4 s, and twice a second while the path has large marked packets. A path that is down or congested keeps its MTU.
The `leave` record of such a packet waits for the next check. If the MTU has fallen, the packet is a gap, because its mark may have caused its loss.

If a link still loses only marked packets, marking stops once the counts show that, which takes at least 12 of them and unmarked packets between them.
The verdict is `mark_lost` with `is_caused_by_tracing`, and names nobody. If every packet of the flow is marked, the counts equal those of a dead link, and the link is named.

### Probes (linux.md)

The agent discards every probe that arrives, and the kernel each with the protocol type of probes. So that no other reaches a guest while it is stopped, it also adds the tc filter `hoptrace-probes` to the ingress of each underlay interface
or to its shared block, and a `clsact` qdisc if there is none. The filter has the first priority from 8 to 23 that no other uses. If it cannot be added, the agent logs that and tries again at each refresh.
Both stay after it exits, until a reboot or `tc filter del dev eth0 ingress priority N`. At its start the agent removes the filter `hoptrace-marks` of 0.3.0.

### Limits (linux.md)

- An offloaded buffer of UDP or of a guest's own tunnel is counted and never marked, and so is one of TCP that is not split or whose trace filters by flags.
  Its loss shows in the flow counters, as rare loss, or else the verdict is `sample_incomplete`.
- Fragments with compact marks give `records_incomplete` at a host that reassembles them, as connection tracking does.
- A receiving OVN host without a running agent does not restore the TTL, so its receive offload may let later segments overtake a marked one.
- Open vSwitch's cached flows match the size of the Geneve options, so the first marked packet of a flow takes an upcall at the receiver, and is lost while `ovs-vswitchd` is down.
- It sends no probes: a trace with `--probe` ends at once as `hop_not_armed`, and says why. A probe from another switch ends here with a gap.
  Connection tracking would keep state for a probe, and a rule that rejects it would reset the tenant's connection.
- The agent does not follow deliveries, so a connection's replies are watched only after its first marked delivery has been reported, except for an idle flow between two NICs of one network. Any other single query, short translated
  connections such as a repeated `ping -c 1` behind a NAT, and more than 16 translated connections give `sample_incomplete` for the replies. `--direction forward` avoids that.
- The tunnel metadata must be set before a packet reaches the Geneve interface. If an egress filter there sets it, the packet gets the compact mark.
- A port has at most 32 samplers for one selector, 64 that may match one packet, and 16 combinations of prefix lengths and wildcard ports. A host has 65,536 flow
  counters, and 16 such combinations for the counters of prefixes. A peer with several tunnel addresses has none.
- While a rule of nftables or iptables, a tc filter, an xfrm policy or a flow of Open vSwitch reads its bits of `skb->mark`, other than to compare them with a value that no marked packet can have, the agent logs that rule and uses `skb->tc_index`, for 1,023 slots. It then also gives a marked packet an `skb->priority` until it is forwarded, by which nftables selects it. Beside Open vSwitch, such a tc filter or a program it does not, and a denial by nftables has no rule. A packet
  that a tc filter accepts or that Open vSwitch passes to user space is a gap. If any tc filter mirrors packets, no drop is proven. Another eBPF program on an interface counts as such a reader, unless `--mark-safe-interface` names that interface.
- A change of nftables, a tc filter, a routing rule or an xfrm policy starts a refresh. Any other new reader is found at the next one. An eBPF program on a route or a netfilter hook, and one that reads `skb->tc_index`, are not found.
- The agent lists the flows and groups of Open vSwitch at each refresh, for actions on `pkt_mark`, and skips one refresh for every 5,000 flows. With `--ovn`, it lists only the flows of `br-int` that have no cookie. A bridge that has never answered within 1 s counts as a reader.
- It also uses `skb->tc_index` if the route to a peer has several next hops and `fib_multipath_hash_policy` uses ports, or if a VXLAN interface has `gbp`.
- Before 6.6 it uses tc filters in a `clsact` qdisc, which excludes an `ingress` qdisc. At the refresh after Open vSwitch gets an ingress rate limit for a port, the agent removes its qdisc, has the limit applied, and logs that.
  That port cannot be traced until the limit ends. The agent also removes an empty `clsact` qdisc at its exit. That of a killed agent blocks a new limit until the next agent runs.
- Tested on veth interfaces with OVN 23.03 and 25.03, and not with physical NICs or IPsec.

### Tests (linux.md)

| what | command, as root |
|---|---|
| The conformance suite in both arming modes, drop reasons, offloads, a bridge, VXLAN, refusals | `go test ./internal/datapath/linux` |
| Bulk TCP, HTTP, UDP and ping with five faults on VXLAN, and full-size packets with four on OVN | `go test -tags reproducers ./reproducers -run Reproducers/connectors/matrix` |
| Six hosts with real guests, scored against captures | `hoptrace-lab run linux` |
| Two OVN hosts with ACLs, load balancers, a router and both IP versions as the underlay, under QEMU, on each kernel in `$HOPTRACE_KERNEL_ROOT/boot` | `go test ./internal/lab/realnet/ovntest` |

`.ci/run` unpacks Debian's 6.12 kernel for the last one, and with 8 cores or more also 6.1. Each test skips, and says why, where it cannot run.
Every harness compares the guests' own packet counts. The OVN hosts have default MTUs and offloads, and a link that loses, reorders or strips the packets of some flows.
In the emulated machine, a real-time thread on each CPU measures when the host stalls it. A healthy trace may be inconclusive only if such stalls cover at least half of the
outage or pause that its verdict names.

### Cost (linux.md)

On an otherwise idle 32-core AMD EPYC VM with Linux 7.3.

| one tc program on an unmarked packet: `go test ./internal/datapath/linux/hooks -bench .`, median of 3 runs | ns |
|---|---|
| An empty program | 30 |
| Idle, at a port; on the underlay | 32; 36 |
| Another flow at a port with 5,000 samplers; on the underlay in a traced network | 50; 47 |
| The traced flow, at its port; on the underlay with a requested counter | 282; 351 |

`go test ./internal/datapath/linux -run '^$' -bench Path -benchtime 5x -v` measures from guest to guest across two hosts on one kernel. A packet there passes
16 tracepoint programs, where two machines would run 6. The modes alternate. Each figure is the median of three runs' medians of five rounds, with the range of those three.

| agents | iperf3, Gbit/s | 1,000 packets a second, one at a time | p50 delay, µs | p99 delay, µs |
|---|---|---|---|---|
| Off | 9.2 (9.2 to 9.4) | 71.2 (71.0 to 73.0) | 12.64 (12.61 to 12.65) | 23.9 (23.6 to 24.1) |
| Empty programs at the same hooks | 9.1 (9.0 to 9.4) | 66.0 (62.0 to 66.1) | 14.08 (14.05 to 14.11) | 25.6 (24.1 to 27.2) |
| Idle | 9.1 (8.2 to 9.4) | 63.7 (63.0 to 65.0) | 14.26 (14.24 to 14.29) | 27.2 (26.6 to 28.4) |
| Idle, with `--arm-ahead=false` | 9.4 (8.9 to 9.6) | 66.7 (63.3 to 68.9) | 12.96 (12.94 to 13.51) | 25.6 (24.8 to 25.7) |
| Tracing another flow of these guests | 9.0 (7.6 to 9.0) | 62.3 (58.5 to 62.5) | 14.77 (14.76 to 14.83) | 29.2 (27.6 to 29.9) |
| Tracing these flows | 8.1 (7.9 to 8.3) | 54.4 (51.9 to 55.2) | 16.90 (16.89 to 16.91) | 35.6 (33.0 to 36.9) |

Throughput and packet rate vary by 10% between rounds; the p50 delay is the precise figure. By it, idle agents cost a small packet 13%, of which empty programs account for 11.4 points, and
2.5% without their tracepoints. The figures are with `--nftables=false`, and without the probe filter and the ingress program of the Geneve interface, for Geneve without split buffers.

With split buffers, on 4 cores of a busy Xeon VM (medians of 3 to 5 rounds, which vary by 30%):

| tunnel | iperf3 without agents; traced, Gbit/s | p99 delay of a 32 KB write without agents; traced, µs |
|---|---|---|
| Geneve, whole buffers on the link | 21.7; 18.3 | 30; 46 |
| VXLAN, single segments on the link | 5.1; 3.6 | 94; 153 |
| The same, with receive offload on the underlay interface | 6.6; 4.9 | 100; 145 |

On VXLAN, idle agents account for about 17 of those 25 to 31%. Their tracepoints also run for each segment that the test's router sends, on the same kernel.
