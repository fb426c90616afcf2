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

## Details at 0.4.0

The manual has these in shorter form.

### Running the agent (open-vswitch.md)

| flag | default | meaning |
|---|---|---|
| `--underlay-interface` | required | Every interface on which Geneve packets arrive or leave. Repeat it for the members of a bond. Arrivals on the other bridges' remaining ports are watched too, but a send there is a gap. |
| `--peers-file` | required | A tunnel address and a switch ID on each line; `#` starts a comment. It is read again at each renewal. Losses next to an unlisted peer are inconclusive. |
| `--record-file` | | A file on a tmpfs, such as `/run/hoptrace/records`, in which records outlive a restart of the agent. The unit sets it. |
| `--metrics-address` | off | Serves the metrics, without TLS or authentication. |
| `--enrolment-server`, `--join-token-file` | | Get and renew the certificate by enrolment. |
| `--run-directory` | `/var/run/openvswitch` | Holds `db.sock` and the bridge's `.mgmt` socket. |
| `--metadata-index` | 63 | The `tun_metadata` field for the mark, unless the bridge maps one already. |
| `--failover-file`, `--shared-address` | | As for the Linux agent. |
| `--min-underlay-mtu` | 1280 | The MTU that the underlay is known to have toward peers that answer no ICMP echo. |
| `--arm-ahead` | true | One log rule for all traces. With false, each trace has two flows. |

While the bridge is down or unsupported, the agent logs why, retries, and does not listen. Collectors then report the hop
as unreachable.

### The underlay's MTU (open-vswitch.md)

The agent measures the MTU toward each peer as the Linux agent does. The output hook removes a mark that would take a packet above it, and the verdict is `mark_lost`.
The limit leaves room for every option in the bridge's TLV map. It is `--min-underlay-mtu` for a peer that has not answered or to which the kernel has no route.
With more than 256 peers, a path is first measured after a large marked packet, which loses its mark.

Toward a peer that may have no room for the mark, the hook recirculates a marked packet once, and further copies lose their marks.
If the bridge's flows can recirculate a packet more than twice, or in a loop, it removes every mark toward such a peer instead, and the agent logs that. It reads the flows for this when it connects, and at each renewal after such a packet.

An agent that exits withdraws its measurements. Those of a killed one last for up to `--rule-timeout`.

### Evidence (open-vswitch.md)

Packet-in messages say what the pipeline did. Filtered packet sockets on the underlay interfaces show what really
arrived and left, and one on the ports shows each frame that they send. Whatever the two do not establish together is a gap, and `records_incomplete` in a verdict.

| situation | reported as |
|---|---|
| Output to a Geneve port, seen on the underlay | `leave` |
| Output to a kernel device that was seen to send this frame, was up, counted no drop or backlog in itself or the interfaces below it, and has a sufficient MTU | `leave` |
| Output to a VXLAN port, or to a path without room for the mark | `leave` without the mark, so `mark_lost` |
| Deny hook | `acl_deny` with the cookie, the bridge, and the flow's table, priority and match as read within the last renewal period |
| Arrival and nothing else, with no packet-in message lost, and every output of the bridge hooked | A drop at the hop, `unknown` |
| Arrival and nothing else otherwise, or of a fragment or a duplicate. The agent logs a flow that lacks the hook. | Gap |
| Seen on the underlay and not logged: a full socket buffer, a lost message, an expired rule, no arrival hook | Gap |
| Output that is not confirmed: no neighbor entry, MTU exceeded, port down, an egress filter, patch port, a full buffer of the ports' socket | Gap |
| Output to a port with a `clsact` qdisc or an nftables egress chain, which has sent an equal frame within 1 s | Gap |
| An unmarked Geneve packet with the addresses of a traced flow | Its fingerprint. A full socket buffer, segmentation offload on the underlay or an unlisted interface makes that period incomplete. |
| `ovs-vswitchd` is paused | No watermark until it has processed the waiting packets |
| `ovs-vswitchd` or the agent restarts | A new epoch, so `hop_restarted` for packets without records. Earlier records are kept; across a restart of the agent, only with `--record-file`. |

### Limits (open-vswitch.md)

- Only the user-space datapath (`datapath_type=netdev`) on kernel interfaces, with Geneve on port 6081. The agent refuses
  the kernel datapath, a DPDK or AF_XDP port on another bridge, and a bridge with a VXLAN-GPE port. Open vSwitch's own documentation calls the
  user-space datapath without DPDK experimental.
- Not OVN: its flows do not call the hooks, and `ovn-controller` deletes the agent's flows when it restarts.
- No flow counters. A verdict's counts are absent at this hop and on its links.
- The agent cannot tell a flood from a route. A next switch is named only if it is one of the network's routers or gateways, or has the destination.
- Replies from a VM on Open vSwitch cannot be marked. The forward sample then gets the whole cap and decides the verdict,
  which says so.
- Probes end at this hop with a gap, since `ct(commit)` would create state for them. The switch discards their protocol type by itself. For a probe with Ethernet's, which switches of 0.3.0 send, the flows verify the checksum
  first, with up to 770 of the 4,096 resubmits that a packet may take. From a restart of the switch until the agent has
  connected, such a probe is forwarded like any packet.
- Once the mark's option is mapped, the switch drops a packet that has another length under its class and type. The mapping outlives the agent; the commands below remove it.
- Each marked packet is translated in the thread that forwards all packets, and so delays the packets behind it. While a
  silent drop is traced, the agent also dumps the flows once in each renewal period.
- A delivered packet has no mark, so the agent copies the start of every frame that the bridge sends to a kernel device.
  It does the same on the underlay for the two addresses of each traced flow, or for its whole network if the flow has several.
- At exit the agent removes its log rules. The flows that increment the hop index and end probes stay until the switch
  restarts. To remove them, run `ovs-ofctl del-flows br-int cookie=0x686f707472616365/-1`, and then
  `ovs-ofctl del-tlv-map br-int '{class=0xfff6,type=1,len=16}->tun_metadata63'`.
- A controller must not delete the agent's flows. With the mapping and without them, Open vSwitch's flow cache gives later marked packets the mark of an
  earlier one, also of another trace. The collector leaves such a packet ID unproven. A running agent restores them as soon as the switch reports the deletion.

### Cost (open-vswitch.md)

`go test ./internal/datapath/ovs -run '^$' -bench .`, as root, with `ct(commit)` in the pipeline, on a busy 32-core AMD EPYC VM.
The ranges are of three runs.

| case | CPU time of the forwarding thread for each packet |
|---|---|
| Unmarked, without the agent | 16.2 to 16.5 µs |
| Unmarked, with the agent | 16.7 to 17.4 µs |
| Marked and logged; all 16,000 were reported, at over 10,000 a second | 74 to 82 µs |
| A probe, whose checksum the flows verify | 291 to 324 µs |

Connecting, arming a trace of its own and getting a watermark take 22 ms together.
