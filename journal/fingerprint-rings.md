# Fingerprint rings in the agent

## Problem

A marked packet that leaves A and has no record at B was lost, or arrived without its mark. Counters tell the two apart only by statistics. The agent must
answer "how many unmarked packets equal to this one crossed this end of the link in this interval?", seconds after the fact, without slowing untraced flows.

## The function

It hashes only what both ends see alike: no checksum (offload fills it in later), no TCP flags, data or IP identification (segmentation changes them), and no
network or peer (the query names them). TCP adds its sequence number after the hash, so a buffer is one entry. Only 64-bit multiplication, XOR and shifts are used, which eBPF has.

- A first draft hashed 32 transport bytes of every packet. For TCP without options, 12 of those are data, which differs in each segment. For IP in IP or GRE they include
  an inner checksum that offload fills in. So TCP stops at its header, and unknown protocols at 8 bytes.
- One bit says whether a TCP segment has data. Without it, an acknowledgement and the reply that follows in the same millisecond are equal.

## The scope of a ring

| option | result |
|---|---|
| One for each peer and direction | A standby or a second ECMP sender starts too late, and so does the ring for the first reply. |
| One for the switch | Every tenant's packets are hashed, and one busy flow evicts all others. |
| **An unordered pair of addresses in a network, for all peers** | Chosen. The first forward mark also covers the replies, and a marked arrival covers the departures. Ports are left out, so fragments and many connections share it. |

A second pair with one peer widens the scope to the network. Counting pairs for the whole switch was rejected: a load balancer has two pairs for a single connection.
On a link where no mark has ever arrived, the receiver's ring starts only at a request, so earlier marks stay undecided. Only a ring for all traffic would change that.

The two ends can have different scopes. A 32-bit collision from another pair of addresses would then count at the sender only, which is a false loss: at 5 million entries, for 0.1% of
stripped marks. Each entry therefore has a second 32-bit key of peer, direction, network and addresses.

## Times

The interval is on the answering agent's clock. An arrival is dated at its hook, which can be long after the link delivered it, so a count until the interval's end is no upper bound.
An interval without an end is one, but any later equal packet then hides a loss. The answer has both: `packet_count` by date, and `late_count` until the finish of the first drain that began after the end.

Queries are state in `Subscribe`, like counters, and not events. A lost message, a replaced watermark and a new collector then need no further rule.

## Memory

A hook may neither allocate nor wait. A circular buffer would need its largest size from the start, for thousands of flows of a few packets a second. A ring is instead a list of blocks whose entries are written once.
One timer for all rings keeps 8 times the largest recent use free. Its interval doubles from 10 ms to 1 s, and starts again when a ring has used a third of its reserve. A burst beyond the reserve makes its period incomplete.

A wrong guess: the timer compared the use with the reserve that a ring asked for. Under a tight budget the ring got less, the interval kept growing, and a steady flow of 20,000 packets a second was never complete.

## Cost

`go test ./agent ./fingerprint -run '^$' -bench 'FingerprintRing|Compute'`, three runs on a busy Xeon VM at 2.8 GHz. The agent has 5,000 rings.

| an unmarked arrival | time |
|---|---|
| Without any ring | 8 to 10 ns |
| Of an untraced flow | 24 to 34 ns |
| Of a traced flow, without its hash | 102 to 128 ns, which includes a reading of the clock and the page faults of new blocks |
| The hash | 36 to 41 ns |

## Open vSwitch

Its agent already copied whole networks from the underlay for requested counters. Rings start with every trace, so that would have copied most traffic of a gateway. The socket filter now also compares
the product of the two inner addresses. A sum or XOR was rejected: neighbouring pairs such as .1/.4 and .2/.3 share it.

The output hook and the packet socket both see a packet whose mark the hook has removed. It counted twice as sent, which a sent count must never do, and would have entered the ring twice.

## Details at 0.4.0

The manual has these in shorter form.

### Fingerprints (integration.md)

The agent's rings take 24 bytes for a packet or TCP buffer, and a quarter of `MaxBufferBytes` together: about 2 million packets by default. A flow that fills them within 5 s cannot be decided.
A period is also incomplete if it has a UDP buffer of several datagrams, or a burst of over 128 packets that is far above the flow's earlier rate.
