# One inequality for links

## Problem

A mark that leaves one switch and does not reach the next was lost, or arrived without its mark. 0.3.0 told the two apart with six statistical tests on counts, and each repair added a threshold.
Four wrong answers remained, all with a link that strips marks. Lossy links under jitter stayed `mark_unverified`, and the tests dominated a collector's CPU time in an incident.

## Decision

Both ends keep [fingerprints](fingerprint-rings.md) of unmarked packets, and the collector asks about those of the vanished marks. [The manual](../internal/verdict/README.md#links) has the inequality.
Eight files of statistics and the tracer's readings for them were deleted: about 1,850 lines, for about 700 new ones.

| option | result |
|---|---|
| Ask only whether an equal packet arrived | A retransmission, or a flow of identical datagrams, hides every loss. So a class with an equal arrival is decided by its deficit. |
| Keep the statistics for agents without fingerprints | Their wrong answers would stay. Such a link is named only if nothing arrives, which needs a counter alone. |
| Ask about each mark only after the longest delay | `mark_lost` came late for every mark. Once a link is known to strip, its marks are asked about after the transit bound. The verdict in the tracer's test still moved from under 11 s to 14.1 s, and that test's limit from 11 to 15 s. |
| One deficit query that grows with each mark | It was never answered while marking went on. An unanswered interval is now kept. |

## Wrong guesses

- **"A proven loss of a marked packet names the link."** A middlebox that refuses the option, or an MTU that falls, loses marked packets only. The old tests had withheld that verdict by accident, because they needed a deficit of unmarked
  packets. With fingerprints alone, a cap of 8 named such a link. `doubtFinalLoss` restores the condition where no mark has crossed since the first loss. It withholds an outage at the end of the sample that recovers before the next reading.
- **"The missing equal packet is the mark."** A packet that lost its mark, looped, and was lost on the same link in its second turn is charged to its first. The link and the packet are right, and the hop index is not.
  No deficit is charged on a link that is known to strip marks; the checker accepts the rest.
- **"Silence needs two readings."** The count in the record of the last mark that crossed is the first.

## Late packets

Beside a loss, `missing_count` included packets that the last mark had overtaken. Moving all of `recent_count` to `lost_or_late_count` would have emptied `missing_count` for a full queue, whose hop may always hold packets.
So a hop or a path with 20 or more anchors moves only the deficit that is younger than the transit bound. A link, and a small sample, move all of it: a receive queue that drained 2 packets a second broke the narrower rule.

## Standbys on real hosts

`linux.yaml` failed once: a link after a NAT lost 8 of 80 marks, and none was proven. Its inventory declared no failover groups, so the routers counted as standbys of the receiver, and seven of the marks had left in the first 3 s.
That those left before the standbys' counters began is inferred from the rule; why the last mark stayed unchecked is unknown. The inventory of real networks now states that no hop has a standby, which is true.
The cost remains for inventories without groups. A standby's own fingerprints, kept from the start of the trace, would remove it.
