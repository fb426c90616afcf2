# The stand-in switch

The lab needs 40,600 switches with 3M ports on one machine, and the same forwarding code in a single-threaded
simulation. `internal/lab/vswitch` therefore has no sockets and no goroutines: a packet is forwarded on the caller's
goroutine, and a packet that has to wait goes into one heap per switch with one timer.

## Following a packet whose mark is gone

The ledger must know that a packet was delivered after a fault stripped its mark, or `mark_lost` cannot be scored.

| option | result |
|---|---|
| A stamp in the tenant's payload | Rejected on paper. Later fragments and real guests have none. Tenant bytes may not change, so it cannot say "this packet was marked", and every switch would have to log every packet. |
| A table shared by the switches | Rejected on paper: switches run in different processes. |
| A 16-byte Ethernet trailer after the IP packet, on marked packets only | Chosen. It holds the tag, the packet ID, the true hop index and a visit ID. No fault touches it and no port receives it. tshark decodes such frames without a warning. |

The visit ID is a hash of the parent's visit ID and the copy index. A transmission without a continuation is then a loss
that nobody injected, with duplicates and fragments too.

Faults select a flow across NAT by an ID in the inner Ethernet source address, which every fragment carries. A bit in
the same address identifies a probe, so a probe without its mark is still discarded at the port.

## Tracing must not change a packet's fate

One random generator per switch would let a "corrupt the mark" fault consume numbers only when packets are marked, and
so change which tenant packets another fault drops. Each fault has its own counter-based sequence, and a second one for
probes. Probes see a queue's backlog but take none of its capacity. A test sends 1,000 packets through loss,
duplication and an overflowing queue without tracing, with marks and with probes, and expects the same deliveries.

Fragments cut to the full MTU would have no room for a mark, so every fragmented trace would end in `mark_lost`.
Cutting only marked packets smaller would let the mark change the fragments. All fragments leave room for a mark.

A probe that reaches plain VXLAN is not sent. An error record would blame a hop that forwards the tenant's packets, so
the switch logs a leave without a mark.

## Drain

A barrier through all queues would make a 5 s delay on one flow hold up the watermarks of every trace at a gateway.
Waiting packets are listed by tag. `Drain` waits for its own tag, for packets that are being processed, for corrupt
marks in the receive queue, and for unmarked packets there if its tag has a flow counter. Fragments and duplicates
inherit the waiters. A replaced agent never gets an answer, because its successor may have taken the packets.

## Cost

AMD EPYC, shared with other work, load average 5 to 10.

| what | measured |
|---|---|
| An unmarked packet through two switches (spoof check, two ACLs, route, Geneve, payload check) | 2.0 to 2.5 µs, no allocation |
| The same with one UDP send and receive on loopback | 12.7 µs |
| An idle host with 74 ports, 2 routes and an agent | 8.1 to 8.5 KB of heap, which is about 340 MB for 40,600 |

Ports are in sorted slices to save memory. Their binary searches are the largest item in the profile of the switch
(7.5 s of 59 s in the tenant traffic benchmark), but the socket costs five times as much as both switches, so they stay.
Routes and translations use one hash lookup for each pair of prefix lengths in use.

## Wire formats

Geneve and VXLAN are checked against gopacket, and all three encapsulations against tshark, with inner checksums after
NAT. The VXLAN-GPE flags and next-protocol values agree with tcpdump's decoder, which follows draft 12. The RFC texts
themselves were not read line by line. Geneve's protocol type lies in bytes that VXLAN reserves, so one socket can
receive all three. tshark does not list VXLAN-GPE in `frame.protocols`, so the test reads `vxlan.next_proto`.

## What the tests found

- A reply to an inbound flow was translated back into network 0 and then had no route. Network 0 now defaults to the
  external port.
- Eight deliberate defects were each caught: a probe takes queue capacity, shares the tenant's random numbers, is
  recognised by its mark alone, or creates a session; a replaced agent gets its `Drain`; fragments do not inherit
  waiters; fragments leave no room for a mark; the headroom check is off by one.

## Limits

No ICMP errors, reassembly, TCP state, NAT between IP versions or rewriting of ICMP identifiers. The CRC of SCTP is
neither computed nor updated.

## Details at 0.4.0

The manual has these in shorter form.

### The conformance suite (integration.md)

| switch | features | checks passed, in both arming modes | command |
|---|---|---|---|
| Stand-in | `Marking`, `Probes`, `Stalls`, `FlowCounters`, `Translation`, `Fragments`, `TunnelHeaders`, `Fingerprints`, `CompactMarks`, `FullTunnel`, `DropHistory` | 36 | `go test ./agent/conformance` |
| Linux | `Marking`, `AgentPause`, `FlowCounters`, `Translation`, `Fragments`, `LossyLogs`, `TunnelHeaders`, `Fingerprints`, `CompactMarks`, `DropHistory` | 35 | `go test ./internal/datapath/linux -run Conforms`, as root |
| Open vSwitch 3.1 | `LossyLogs`, `TunnelHeaders`, `Fingerprints` | 26 | `go test ./internal/datapath/ovs -run Conforms`, as root |

With `TunnelHeaders`, the check `TunnelHeader` requires that a marked packet has the Geneve header of an unmarked one, C bit and reserved bits included, plus the mark's option.
A switch that can send a critical option of its own runs the suite with `CriticalOption` too.

With `CompactMarks` the fixture is a `CompactReceiver` and sets `Output.OuterTTL`. With `FullTunnel` it has one more route, on which the 16-byte mark does not fit.

The suite sends IPv4 in Geneve. It does not check VXLAN-GPE, the fairness of the sample or the TLS settings. Its grants are unsigned, so run it without `Config.Signer`.
`conformance.Observe` returns the records of any packets, for tests of such behavior.
