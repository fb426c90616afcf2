# What a receiver's silence covers

## Problem

Independent tests of real hosts got a healthy link named in seven situations. In six the receiver reported complete silence about packets that its hooks could not see: on a UDP port without an
interface, from a source address that it gave to another switch, dropped by a full backlog or a bond's XDP program, or behind an interface that was set down. In the seventh a firewall changed both the mark and the fingerprint.

## Decision

**See more.** The Linux agent recognizes a peer's Geneve or VXLAN packet by its header, on any port, and a program at `kfree_skb` treats a packet that a full backlog dropped as an arrival with a drop. Both then name the host.

**State the rest.** A watermark has a `Reception`, the evidence has the outer headers of vanished marks, and the premise `TunnelWatched` compares them, so `verify` checks it.

| alternative | why not |
|---|---|
| The collector sends the port, and the receiver starts to watch it | The marks before that round trip stay unproven, and a short flow has no others. |
| Keep the ports of deleted interfaces | It misses a port that never matched. |
| Report backlog drops as drops of the NIC | The verdict would still name the link. |
| Accept an agent of 0.4.0 where marks crossed later | Its backlog drops look exactly like that. So no link into such an agent is named until it is upgraded. |
| Join an arrival to the leave of another member of the sender's group | Not built. A key of the compact mark is reserved for each sender, so a join across senders could take another trace's packet. A healthy flow from a shared source address is therefore `hop_not_armed`. |

## The deficit

The counts are a second witness. The first version asked for a deficit on every link with flow counters. With `simulate --situation any`, 1,000 schedules from seed 70000000:

| version | `dropped` | conclusive |
|---|---|---|
| 0.4.0 | 1,141 | 79.46% |
| A deficit for every link with counters | 1,115 | 78.63% |
| A deficit where counters cover the marks, summed over the intervals that enclose them | 1,139 | 79.43% |

The last two rows include the other changes of format 6 up to then. The first version lost links that drop only later fragments or the first marks, and failed three existing tests. It also called
one lost mark stripped because the counts balanced by chance, so that reason now needs 12.

The second version still asked for a deficit where marks vanished only on connections that none had crossed. The cell `udp/loss-5` of `vxlan-matrix` then gave `mark_unverified`: each query has its own port, so
only the requested counters cover it, and their readings are too far apart to show 5%. Such marks are now judged by an exact observation: both ends list the connection's fingerprints, and an arrival that the sender did not send shows the device.

## Not covered

An interface that is down for less than `--refresh-interval` can go unnoticed. Another program on the underlay that runs before the agent's can drop packets unseen. The link's counts still take a lone first fragment for an arrival.
