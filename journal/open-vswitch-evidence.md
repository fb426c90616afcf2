# Evidence from Open vSwitch

## Problem

A verdict needs three things that OpenFlow does not offer: a hop index that grows under a CRC, a `leave` that means a
real send, and a watermark that covers kernel buffers and lost packet-in messages.

## The hop index

| option | result |
|---|---|
| Pass the mark unchanged, and declare that in the status | Rejected unbuilt. Two switches would share a hop index, and the verdict orders visits by it. |
| Move the hop index out of the CRC | Rejected unbuilt. Its own check byte would take 8 of the checksum's 32 bits, for every switch. |
| Send each marked packet through the agent with `controller(pause)` | Rejected. The packet is lost when the agent is down. |
| A table for each nibble of the CRC | About 1,000 flows. |
| **Invert the affected bits, one resubmit each** | Chosen. A CRC is linear, so an increment XORs the mark with one of 8 constants. 10 flows, no change of format, and a corrupt mark stays corrupt. All 255 increments are tested on the real switch. |

## Sends

`output` fails silently: no neighbor entry, the ingress port, a packet above the MTU. A packet-in message before it
shows only the intention, and taking it for a `leave` would blame the next link. An AF_PACKET socket with a BPF filter
for the mark's option sees the real bytes. A packet for a VM has no mark to filter on, so there the agent requires that
the device was up and counted no drop.

## Watermarks

| option | result |
|---|---|
| A barrier alone | Unsound by construction: the main loop reads 32 packets from a port and then answers OpenFlow, while more wait in the socket. |
| A sentinel packet through the socket | Not built. It would have to come in from the wire. |
| Read `Rmem` in /proc/net/packet until it is 0 | Not built. It covers the queue, but not an overflow, an expired rule or a missing hook. |
| **Read the same packets from a socket of our own** | Chosen. A marked packet that reached the interface holds the watermark until it is explained, or becomes a gap after 50 answered rounds. One rule covers every cause, and no timer decides soundness. |

The price is that an overflow of the switch's socket buffer is `inconclusive`, where the stand-in names the link.

The verdict takes an `arrive` time as earlier than the send. A time read when the packet-in message is handled is later,
and a receiver armed in between would be blamed. Records therefore carry the kernel's timestamp, clamped to after the
last finished round, so that no older watermark appears to cover them.

## Lost packet-in messages

A lost arrival shows on the packet socket. A lost denial or delivery would look like a silent drop. The log flow's
`n_packets` can show it, but lags for packets that hit a datapath flow, and one lagging packet would cancel one lost
message. Each mark has its own datapath flow, because the log action reads the field, so the first packet with a mark is
counted at translation. Only first packets count as received, which makes every error a false alarm. Tested with a proxy
that discards arrivals, outcomes or both, with a meter on the controller action, and with 3,000 packets sent to a paused
switch and to a paused agent.

The first version trusted the operator to hook every output. One `output:2` without the hook would then have turned each
delivery into "dropped, unknown". The agent now dumps the flows before it reports a silent drop.

## Measured

Forwarding thread's CPU time for each packet, three runs on a machine with a load of 37 on 32 cores. Wall times varied
by 20% and say nothing.

| case | µs |
|---|---|
| Unmarked, no agent | 16.2, 16.5, 16.5 |
| Unmarked, agent | 16.7, 16.9, 17.4 |
| Marked | 80, 82, 74 |

The agent costs an unmarked packet 2 to 6%, probably the kernel's clone for the second socket; that was not profiled.
At 74 to 82 µs, 1,000 marks a second take 8% of the thread. The promise not to delay unmarked packets holds only in that
sense here.

First-hop marking was not attempted again. Flows have no counter that could give unique IDs under a cap.

## Failures

- The first test of a failed send reported a `leave`. The agent was right: the fixture's default route really sent the
  packet to its gateway.
- On two busy cores a healthy trace ended `records_incomplete`. The agent discarded packet socket copies until a rule was
  confirmed, and then received the packet-in messages of the same packets. A test with traffic during arming passed on the
  faulty code, until its proxy delayed OpenFlow replies by 2 ms: 6 arrivals, 2 departures and a gap. Visits now exist
  before arming, and absorb their messages.
- A delivery 40 ms after the agent's start became a gap, in one of three runs on two cores. Its earliest possible time
  preceded the first reading of the link counters, which now comes before the first round.

## Probes

The flows ended any packet with the probe flag, so one inverted bit dropped a tenant's packet. The conformance suite inverted only
bit 2 of each byte, and missed it.

| option | result |
|---|---|
| A second flag, or a second option | Rejected unbuilt. It changes the format for every switch, and is still weaker than the checksum. |
| A CRC step for each nibble, with a table for XOR | Rejected unbuilt. About 220 resubmits, but 280 flows that the forwarding thread reinstalls every 10 s, with or without probes. |
| **Division by one bit at a time, only for marks with the flag** | Chosen. 24 flows, at most 770 resubmits. 291 to 324 µs for a probe, against 79 to 92 µs for a marked packet in the same three runs. |

## Replies

A reply sampler that Open vSwitch refused looked like a full rule table, for which a trace waits 30 s, and then made the trace
`hop_not_armed`. The final state `sampler_unsupported` ends the origin at once; the tracer needed no change.

## Per-trace arming

open-vswitch.yaml passed 5 of 5 runs with per-trace arming on two cores, four of them beside a release build or six containers on the same cores.
The earlier `clock_uncertain` did not recur.

## Why each mark misses the flow cache

A datapath flow that outputs to a tunnel holds the complete tunnel metadata as a constant, and has no action that copies an option from the packet. Two packets can therefore share a flow only if they leave with the same mark,
which is the bug of [deleted flows](bugs/ovs-deleted-flows-share-marks.md). Each mark is distinct, so each needs a translation, and the user-space datapath does that in its forwarding thread. The delay of the packets behind it,
80 to 300 µs, has no fix while the mark has an ID and the switch is unmodified. The rate limit of marks bounds it. This is argued from that bug's behavior, not measured separately.
