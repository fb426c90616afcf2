# A link on which every marked packet vanishes

## Problem

Such a link loses the packets or strips their marks. Its receiver counts the flow's unmarked packets to tell which. A count of 0 over any two later
packets was taken as proof for the whole sample, so a link that stripped marks and later lost packets was blamed for delivered ones. The simulation excluded
that pair of faults. With the exclusion gone and half of the stripping links made lossy, 45 of 2,000 schedules fail if a counter may prove earlier packets.

## The rule

A packet is lost on such a link only if the counter for its tuple was live from before the sender's `arrive`, and was 0 the transit bound after the `leave`.
The others stay `mark_unverified`. Each counter has one tuple, so its ID follows from a record, and any collector can use another's readings.

## Keeping total loss conclusive

| option | result |
|---|---|
| End early after 66 proven packets. | Adds the counter's arming to each such trace, about 3 s by calculation, or 0.38 of the reference's wait. Rejected. |
| Counters at every hop from the start. | Costs healthy traces two rules a link, and the tuples are unknown. Rejected. |
| End early after 66 vanished packets, some proven. | Chosen. An earlier site that takes 10% would have shown all the same. |

- Statuses list the previous switches, so a silent link shows without records or the transit bound. Counters are requested 0.3 s after it.
- The tuples first came from records. Under a backlog the counters then waited for the hold to end, so statuses list them on request.
- The last part of the cap, and 22 of the 66 packets, wait until a counter is live. So does a window with under 10 s left.

| | before | after |
|---|---|---|
| median wait on total loss, and the reference's (`peak-both-directions`, scale 0.04) | 9.29 s of 33.2 s | 9.21 s of 33.1 s |
| conclusive, 4,000 schedules with caps of 1 to 30 | 90.88% | 90.60% |
| conclusive, 500 full-size schedules | 97.69% | 97.74% |

The two shares are for this change alone. A cap of 1 can no longer prove total loss on a link. Nor can a sample that ends before the counter is live because its flow ends, or
because it moves to a dead link after its last grant.

Wrong guess: that unverified packets need the wait for all hops that other unproven packets get. It cost 1.2 s, and they have waited as long as lost ones.

## Telling lost marks from a lossy link

`mark_lost` was given when at least half of the flow's unmarked packets arrived. An audit found that reason on links that never touch a mark, in 10 of
5,000 traces: the link lost 30 to 40% of all packets, and the one or two marked ones by chance. The next step then sent people after tunnel options.

The reason now needs a probability of at most 0.01% that loss at the counters' rate takes every marked packet (beta-binomial, with an upper bound on the packets
sent). On a sound link that takes 7 unmarked packets for 8 marked ones, and 140 for 2. Otherwise the reason is `mark_unverified`.

| seeds from 70,000,000 | before | after |
|---|---|---|
| `mark_lost` on answerable traces, 15,000 schedules with caps of 1 to 30 | 173 | 65 |
| conclusive there | 91.647% | 91.647% |
| the same two figures, 1,500 full-size schedules | 8, 98.068% | 8, 98.068% |

The cost is that a very small sample on a link that does strip marks waits for the whole check, and gets the vaguer reason.

## A fix that named a healthy link

8721e45 made a counter leave out packets that had reached the switch before it existed, to avoid an untrue `mark_lost` behind a stalled datapath. It dated them by
`Packet.ReceiveDelay`. The stand-in switch, like a real one, takes that from the kernel's wall-clock timestamp. The audit stepped a switch's clock by an hour:
every packet then seemed to have waited that long, the counter stayed 0, and two verdicts blamed a link that only stripped marks. The simulation has no wall clock, so it could not find this.

An inconclusive reason had been corrected at the cost of a proof. The counter counts every arrival again, and the verdict leaves its first reading out of the choice of the reason.

## Links that strip some marks

Not detected. A counter of unmarked arrivals also counts the unsampled packets of a working link, so only the balance of sent and received packets could show
stripping. The two readings differ by the packets of one transit bound, a balance says nothing about any one packet, and nothing covers the time before the
counters. It would cost each lossy link two rules and polling, and the assumption would still be needed.
