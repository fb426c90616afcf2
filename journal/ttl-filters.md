# Testing a path before its outer TTL is changed

## Problem

The compact mark sets the outer TTL to 192, or that of a TCP buffer to 160 or 224, and nothing showed that the underlay carries those. Behind a filter of TTLs above 128, a trace dropped 545 packets for 67 marks,
and two traces stopped a TCP flow for 12 s and named the link. The collector's defence needs 12 lost marks and unmarked packets between them, and a TCP sender that backs off supplies neither.

## Options

| option | result |
|---|---|
| Mark only after a positive test | Not built. No compact mark would cross an underlay that blocks ICMP echoes, which works today. |
| Test with tunnel packets, which the peer's agent answers | Not built. It would find every filter, but needs a new message between agents, and a peer of 0.4.0 would count the tests as drops. |
| Never mark the retransmission of a marked segment | Not built. It halves the few marks of a stalled connection on a link that is really dead, and each costs a doubled timeout. |
| Test at a trace's first mark | The first buffers would be lost, and a gateway has no sampler that could wait. |
| Test all peers at the start | A fleet of 40,000 would fill each host's neighbor table. |
| **Test each peer in use with ICMP echoes, and withhold the TTLs that are lost while the tunnel's own is answered** | No tunnel packet was lost in either reproducer, against 224 and 365 with the filter hidden from the echoes. |

A program at the underlay reports each peer in use every 5 s. The agent tests it every minute, and every 5 s while it carries marks or has a filter. That takes 4 requests and one round trip if there is no filter. A TTL counts as filtered
after 20 answered controls without one answer of its own, so independent loss at any rate gives a false filter in at most one of a million tests of a TTL. A silent peer keeps its last result, because only marks can show a dead link.

The record of a send waits for a running test, for at most 1 s, and becomes a gap if its TTL turns out to be filtered. A filter that was added in mid-trace cost 288 packets of two traces until the next test, and no site was named.

## What the fix uncovered

With the filter hidden from the echoes, two traces of a UDP flow still named the link, although its unmarked packets arrived. Each took the other's lost marks for lost unmarked packets. The first guess, a condition on
`competing_trace_count`, changed nothing: the Linux agent had [always reported 0](bugs/competing-marks-pass-for-unmarked-loss.md).

## Cost

- Each tunnel packet takes one more lookup at the underlay.
- A peer's firewall that drops high TTLs only for ICMP withholds marks that would have crossed. `hoptrace check` reports it.
- On a link that has just died, the records of the first marks wait 0.6 s.

## Left open

A filter that applies only to tunnel packets, lies on only some paths of a multipath underlay, or is behind a block of all echoes is not found. It still drops marked buffers until the counts end the marking, and can stall a TCP flow:
in 4 of 4 runs with two traces. If not one packet arrives after the first mark, the link is named.
