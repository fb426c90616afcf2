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

`go test ./internal/linux/hooks -bench .`, in ns, with the empty program's 35 included. Each column has the earlier changes.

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
  The next step is to read `recursion_misses` in a failing run, and to count the packets that reach `net_dev_start_xmit` and never `net_dev_xmit`.

## Readings behind a queue

A drain waits only for marked packets, so the agent at first withheld a counter's reading if its last marked packet had waited over 10 ms. On the slow
emulated 6.1, two healthy traces then ended as `records_incomplete` with every packet delivered, most likely because they waited for that reading. The verdict
core already allows for the delay of marked packets, so readings are now always given. The figures of the ten seeds are from before this change.
