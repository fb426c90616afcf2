# Which leave a compact arrival is of

## Problem

A visit joined the nearest leave with its fingerprint, for good, as soon as both records were there. In 150,000 schedules with `--compact-links --seed 7000001`, 111 failed, two with a wrong site.
The saved schedules had a link that was named across a restart, and packets that passed for equal lost ones. Each was a join that the evidence did not force.

## Causes and fixes

| cause | how it showed | fix |
|---|---|---|
| The arrival was of an equal packet whose leave was not known yet, or of another trace after the sender's restart | Seed 7127939; `dead-link-named-across-a-restart` | An arrival that the clocks can tell from its leave waits for the sender's watermark, in that epoch. Until then the visit and all after it are left out, and the leave cannot count as lost |
| One of two equal marks was stripped, the other's arrival was matched to it, and the ring was asked only about the time of the second | Seed 7056530, a healthy link | The query covers every equal leave that may have vanished instead: to the last, and back to where causality divides the matching |
| A duplicate was matched to a later leave | A lost packet was delivered | No arrival precedes the visit of its leave. The matching is the largest that this allows, and of those the nearest in time |
| Turns of a loop have one fingerprint | Losses at another turn; seeds 7079236 and 7136921 | Records with the compact mark have the inner hop limit, and only equal limits are matched |
| A false mark on a flow that only another trace claims was in neither the ring's count nor the counters | A script named a healthy link in 4 of 4 seeds. No campaign had | Rings flag every compact arrival, and a query for a 16-byte mark includes them. Counters report them separately |
| True marks from before the claim counted as unmarked | An untrue `mark_lost` in loops | The same flag |
| The two ends of a link counted false marks differently | An untrue `sample_incomplete` for wildcards | Both ends include the compact marks |
| A sender was released while a later hop still had visits, and the next driver had no leaves | Unattached records in five shrunk schedules | No hop is released until all on the path have reported, and 13 s later with a second driver. Batch traces beside a dead switch are exempt |

A prompt arrival needs no watermark, so an ordinary trace waits for nothing more. The ambiguous packets are kept in a set, because attributing all of them took 10% of a collector's time in `zone-loss`.

## What failed

| guess | how it showed |
|---|---|
| A loop can be followed turn by turn from order and time alone ([the code](experiments/loop-matching.patch)) | It fixed every loop of one packet. With retransmissions and loss or jitter, 12 of 3,000 scripted schedules still had a wrong turn. Its first version matched one link of a loop twice, and named a healthy link in seed 7007204. With the hop limit none of 6,000 had one, so it was deleted. A cycle with one hop limit is now inconclusive |
| A backward greedy pass finds the nearest order-preserving matching | Of two arrivals that were nearest to one leave, it pushed the first a second back, although the next leave was free |
| False marks in a loop are outside the assumptions, so the generator may omit them | The hop limit fixed them, and the generator is as it was |

## What the checker got wrong

- A link that loses a packet and duplicates an equal one 4 ms earlier gives both ends, and the tenant, the bytes of a healthy link. The duplicate now stands for the packet, if the same link did both.
- A 16-byte mark that is replaced by a false compact one is a lost mark.
- A hop that sends one copy and drops another has the records of a mirror, for which the manual gives `delivered_elsewhere`.
- The ledger gave the record of a compact visit to an earlier fragment from another sender, or to an equal packet of another trace. It now compares the sender and the time.

## A reboot after a late migration

One case of the test of `sample_end` had given `no_loss`. A sweep of 360 reboots of the new host, at either end, showed why. The direction whose period ended before the reboot is `no_loss`, which is true of that period.
The trace was `no_loss` only if the reboot followed its verdict. `TestRebootOfTheNewHostWithholdsNoLoss` keeps that.

## Competing traces

Behind the compact mark, the last hop's count of deliveries includes the marks of other traces, so a 30% loss showed no deficit, and the standbys of a large group never counted. With four traces, 2 of 24 named the link.
A competing trace now starts the rounds: 18 of 24. In 1,500 schedules of `competing_traces` the conclusive share went from 68.11% to 68.06%.

## Left open

Fingerprints are not stored. If the collector crashes and the sender has lost its records too, nobody can join the later hops' visits, and they are not attached.

Three rare untrue reasons without the compact mark remain in `testdata/saved`: a migration during a partition, late packets in a collector's outage, and a deadline during an outage of the store.

At fa2cc2e4, 6 of 69,235 schedules with `--compact-links --seed 9000001` failed, none with a wrong site or a false all-clear. 70.78% of 412,217 traces were conclusive.
Before these fixes, 45 of 60,000 from seed 7000001 failed, and 70.30% were conclusive. The seeds differ, and other changes lie between the two runs.
The 6 are not analysed: an untrue `records_incomplete` (9020495, 9021158, 9049983), an untrue `sample_incomplete` (9003212), and one unattached record (9007978, 9043674).

A campaign from seed 11000001, at 91545e14, found three wrong answers, whose causes follow. Of its other failures these remain:

| seeds | failure | cause, as far as it is known |
|---|---|---|
| 11081082 | An untrue `unsampled_loss` | A hop reorders the packets of four traces by up to 0.5 s. No compact link is needed |
| 11125443 | The same | Another trace's probes with corrupt marks, probably as in `corrupt-probe-is-withheld` |
| 11139143 | An untrue `records_incomplete` | The sender's last watermark covers the arrival, but not the uncertainty of the clocks, and later ones are held |
| 11014072, 11031945, 11044646, 11095512 | Unattached records | The sender loses its records while one of several collectors is cut off from a hop |
| 11041591, 11114248 | A stored record that the trace never generated | Probably an equal packet with a false mark, or of another trace, is attached |

## Equal packets, again

The three wrong answers had three causes, and only one needed two traces. The situation `equal_packets` combines their ingredients: several traces, retransmissions, a restart or a reroute,
a slow link or queue, and fragments or a loop. It failed in 17 of 6,000 schedules, against 13 of 150,000, and found further causes.

| cause | seed | fix |
|---|---|---|
| A restarted agent has forgotten its keys, and marks for one trace what it had marked for another. Each later hop takes both for one trace. Only the first link was doubted, and only if the trace knew the earlier epoch | 11022579 | An agent reports whether its record memory was used before. A late arrival is left out while a packet of the predecessor could be under way: for 5 s and the receive delay for each link since |
| An arrival was matched to the leave of a visit that had been left out, and the own leave counted as lost | 11022579 | A late arrival that may be of such a leave is left out, and no equal leave counts as lost |
| The fragments of two equal packets were matched one by one, and combined into packets that never existed | 11109533 | The key of a fragment belongs to one packet, in both agents |
| A later turn of a loop joined the first turn's leave. Hop limits were compared only if something else was ambiguous | 11068810 | The join compares them |
| Equal packets of two traces came by two branches, and the hop behind both took the second for a loop. The Linux agent also kept keys for each next hop | 589 and 2085 of the situation | The owner includes the sender. The key includes the hop limit, so a loop needs no exception |
| Behind a hop that had lost its records, an arrival 1.7 s late was joined to the leave of the hop before | 19600 | It must come within 20 ms, as far as the clocks can tell |
| A packet left a receive queue just as an equal one was sent, or had entered it before | 25513, 23377 | An arrival that has waited is never prompt, and is of no leave after it had reached the hop |
| The two copies of a duplicate took two leaves, although the second had arrivals of its own | 12038778 | If the nearest leaves are already a largest matching, it stands |
| An equal unmarked packet from before the sender's interval gave an untrue `mark_lost` | 11084906, 96 | The interval starts with the visit, and covers the longest delay if the receiver's queue has overflowed |

In the same 6,000 schedules of the situation, conclusive verdicts fell from 79.35% to 78.37%, and 4 failed. In 6,000 with `--compact-links --seed 11000001` they fell from 70.52% to 70.46%.
The changes were not measured one by one.

The first version gave the doubted packets the cause `hop_restarted`, and the proof then left them out of the sample, like packets that a restart had swallowed. That gave `no_loss` on the others in 2 of 48,869 schedules (12010413, 12047003).
Such packets are now never replaced.

Refusing all compact marks after a start was rejected, because it would need a minute. `datapath_uptime` cannot replace the new flag: every Linux agent reports one, so the first seconds of each would be in doubt.
An agent without a record file therefore reports no predecessor, and only a trace that saw the earlier epoch knows of it.

The checker rejected a true `delivered` whose record was that of an equal packet's duplicate. It now accepts that if both packets were delivered and the duplicated one was never dropped.

Two exchanges of equal packets within one trace remain, as expected failures. Neither names a site that dropped no marked packet.

- P is dropped at a hop, an equal Q is duplicated, and the link reorders them. Every hop logs the same as if P had been duplicated and one copy dropped, and the tenant gets both packets.
  Leaving out every link with a duplicate and a late arrival would void whole streams of identical packets.
- An equal packet passed the sender before that was armed, and waited in the receiver's queue. A record gives that wait only within a factor of 2.

The doubt after a restart costs more when a whole zone returns: in `zone-loss` at scale 0.1, 131 of 9,700 traces missed an answer for it. They had begun 5 to 12 s after the restart.
The agents of the lab keep their record files through a loss of power. A real reboot clears the file, and so the flag.

## Fresh campaigns at 41257675

| command of `hoptrace-lab simulate` | schedules | conclusive | failures |
|---|---|---|---|
| `--compact-links --seed 13000001`, in two runs | 150,000 | 70.54% | 6 untrue `records_incomplete` (13012723, 13020207, 13060362, 13074554, 13078491, 13142643), 2 stored records that were never generated (13147778), an omitted packet (13072181) |
| `--seed 14000001` | 119,571 | 87.65% | An omitted packet (14053831) |

None has a wrong site or a false all-clear. Each omitted packet is the first reply before a reroute. It was delivered, and the replies' `no_loss` does not list it. The cause is not known.
All shrunk schedules of the first row but 13074554 also fail without these changes. That of 13012723 has no compact link.

## A schedule that took 11 minutes

The campaign from seed 11000001 seemed to hang. It was waiting for seed 11081391, which has false marks on every packet of a link, many traces of that flow, and a last hop that is paused for 70 s.
Each batch retried the join of every earlier visit, and each summary put them all into a map. A real collector would have done the same.
A visit without a possible leave is now retried only when the log has new leaves or epochs, which gave 35 s. Listing only the visits that equal a vanished mark gave 14 s.
`BenchmarkBatchesOfFalseMarks` takes 21 ms for 10,000 batches.

## Packets that overtake a connection's first mark

With 20 healthy HTTP cells of `vxlan-matrix` on 4 saturated cores, 8 of 100 traces were `sample_incomplete`, and 5 of 40 at f90c8cfe. Under a lighter load none of 40 was. Each missed 3 packets of the replies inside one hop.

The records showed why. The first mark of the replies is a 52-byte acknowledgement. The reply's buffer of 3 segments enters the hop after it, on another CPU, and leaves first.
The mark then has the count 1 at the entry and 4 at the exit, or the buffer leaves before the exit's counter exists.

The first leave at each flow counter now reads the entry's counter again, and reports the difference as `concurrent_count`. That much of the deficit up to the next anchor is uncertain instead of missing.

After that, 1 of 320 traces was `sample_incomplete`. Its first two marks had the counts 1 and 5 at the sender's exit, and 1 and 2 at the receiver's entry, so the buffer probably overtook the mark on the link.
No counter can tell that from a loss of 3 packets there, because the receiver counts a flow only from its first mark.

### On a link

Fingerprints can. If only the counts withhold `no_loss`, both ends list the connection's packets within 100 ms of its first and its last mark. A packet that left on one side of the mark and arrived on the other is
uncertain instead of missing. Each end takes the interval from its own record, so no clock is compared, and it costs one round trip.

| option | result |
|---|---|
| Start the receiver's counter before the first mark | Not built. The offset cancels: the deficit between two marks stays the same. |
| Excuse what the sender sent during the mark's transit | Not built. Within the clocks' uncertainty it excuses a lost burst too. |
| Match the sender's list at the receiver, as for a rare loss | Not built. A match has no exact end, and a retransmission would stand in for its lost original. |
| **List both sides at the sender, and one at the receiver** | Chosen. Each equal departure on the other side explains one arrival. |

The Linux agent dated a marked arrival before it created the counter, which takes 50 to 250 µs. It now dates it afterwards, so a packet that passed meanwhile is before the mark in the ring too.

The natural rate is too low to measure a gain, so an `htb` class in the router delayed one size of the replies by about 1 ms. Each trace had 10 HTTP connections a second, on 4 busy cores.

| delayed | before | after |
|---|---|---|
| Acknowledgements, so buffers overtake first marks | 0 of 9 `no_loss` | 9 of 9 |
| Segments, so last marks overtake buffers, and TCP retransmits needlessly | With 32 checked marks, 27 to 39 packets were missing | With 128, 2 of 8 `no_loss`, and 4 to 6 packets missing in the others |

The first limit of 8 checked marks was too low for either. What remains in the second row was not analysed. The rings start with a trace's first mark, so nothing shows the packets that overtake that one.

## Details at 0.4.0

The manual has these in shorter form.

### The compact mark (integration.md)

- A packet that arrived with the compact mark leaves with it, and a probe never has it.
- Within a minute, a switch marks equal packets with one hop limit for only one trace or previous hop, and equal fragments for only one packet. Any other leaves unmarked, as `mark_missing`.
- The receiver holds the records of each such visit, for 5 minutes if no trace wants them. The collector then **claims** the flow from that sender (`Claim` in `agent.proto`).
  The agent copies the flow's earlier and later visits into the trace's log, under visit numbers, and says since when it has all.
- The collector joins each visit to the leave with its fingerprint. A visit that joins none is of another trace or has a false mark, and is not stored.
- A visit that the clocks can tell from its leave counts only once the sender has reported up to its time, in the same epoch. The inner hop limit separates the turns of a loop.

A switch that embeds the agent sets `Config.HasCompactMarks`, `Packet.HasCompactMark` and `Packet.HopLimit`, calls `ReserveCompactMark` before it sends the mark, and makes every `Drain` of a trace wait for such packets.
It holds 32,768 unclaimed visits, and 8,192 from one peer. One flow can be claimed by 64 traces at once.
