# Telling a lost mark from a stripped one, and a lost packet from a late one

This replaces the rules for links and tails in [counts-in-verdicts](counts-in-verdicts.md).

## The problem

In 750,000 schedules of 0f5683d, 245 findings were an untrue `unsampled_loss`, 131 a `missing_count` above the ledger's, 56 an untrue `mark_lost`, and 5 a link that was named and had lost
nothing. The generator also left out partial stripping together with duplicates, wildcards, restarts and lost records. Later the independent check named a healthy link in 5 of 5,590 real
traces, each on a link that stripped 10 to 15% of the marks and delayed some packets.

## Links

| step | result |
|---|---|
| Compare only unmarked packets: subtract the marks at both ends, each in its own order. A stripped mark is then a surplus of 1, and a lost mark is 0 | Reordering and copies of marks no longer matter. Split "may strip", which only withholds, from "strips", which is a reason and needs a probability of 0.5% or less. 14 of about 65 shrunk schedules still failed |
| Count a surplus toward that reason only behind a prompt anchor | A slow queue lets later, unmarked packets overtake the last marks. 5 left |
| Admit wildcards, duplicates, restarts and lost records to partial stripping | 11 healthy links named in 8,000 schedules, nearly all wildcards whose connections have one packet, as probes do. The rule had been "20 marks and no other packets: only the marks speak" |
| Request link-wide counters for a wildcard at its first sign of loss, and require a deficit in them | Still 10. Wrong guess: that the readings were too far apart. The sender counted other traces' marks, and the receiver left them out |
| The sender also counts its marked packets | 0 in 8,000 |
| A new situation, `stragglers`: 40 to 100 packets a second, 2 to 20% delayed by 70% of the transit bound, with stripping or loss | 16 healthy links in 3,000 schedules. A packet that is under way hides a stripped mark in its interval |
| One decision for the whole link, from the sums over its connections: no gain at all, or a deficit of 3 standard deviations | 9 in 3,000 |
| "No gain" needs 20 anchors or a flow that is mostly marked; with fewer anchors the first transit bound does not count toward the deficit | 3 in 6,000. The conclusive share of the default series fell from 89.4 to 88.9% |
| Gains that come mostly where marks vanished withhold the link even if it loses packets | 0 in 10,000 |
| Admit stripping to links that are slower than the transit bound | 81 of 4,000 schedules named such a link: its first seconds are silent, and no mark shows the delay |
| A silence must last for the late-arrival margin too, unless a mark crosses afterwards | 0 in 4,000. The default series fell to 88.5%, because a short sample that ends in a brief outage now stays unverified |
| Over 10 million traces with these situations | 29 links named for stripped marks, nearly all with caps of 30 or less. The weak proofs were the cause: one recent packet among unmarked ones, a requested deficit on a link that also gained packets, and a tail read before the margin |
| Each of those needs more | 3 of the 29 are left. In two the receiver's NIC also overflowed, and in one the stripped packet was itself late. The share fell to 87.9% |
| More missing packets than unmarked ones between two anchors prove a loss; so does the loss of later fragments alone | 88.4%. The second had been a regression: no counter covers later fragments |

Holding back the last mark of a short sample until a silent link recovers gained nothing (87.85%).

A rigorous rule was rejected again. It must subtract everything that can be under way, one transit bound of traffic, and so never names a link that loses 1%.
Paired readings during the late-arrival margin were considered and not built: a steady share of late packets looks the same at every reading.

The test for stripping on a fast flow assumed independent loss. A full queue with two periodic traces passed all of one trace's marks and none of the other's, which "had a probability" of 1e-20.
It now applies only up to a loss of a quarter.

## Packets after the last mark

A hop's arrive counter has no way to know where an unmarked packet went. After a reroute, the leave counter stops, and 286 of 344 shrunk schedules with too large a count had a reroute.

| option | decision |
|---|---|
| Carry the arrive counter with each unmarked packet, and count its leave there | Exact, but it adds work to every packet of a traced flow, and an offloaded datapath cannot do it |
| Count a tail as lost only on a link, and leave a hop's unknown | Chosen. Alone it would say `no_loss` for a hop that drops the rest of a burst, so that tail withholds `no_loss` unless marks show a new exit |

With it 16 of about 400 schedules failed. Most of those compared two marks on different routes, of which the later had overtaken a stalled hop; a path's runs now end at a change of route.

A loss around a restarted hop had been located by elimination, which chose the wrong one of two restarts. It is now measured between the nearest counters that the first and the last anchor both met.

## Late packets

The checker had accepted `unsampled_loss` for a flow that only reorders, and any count after a change of exit. Both allowances are gone. The stricter check found 176 untrue reasons in 2.2 million schedules.

| step | left, of those shrunk |
|---|---|
| A deficit must last for the transit bound | That was already in place |
| Also for the longest drain of a hop | No help for a hop that holds packets for seconds: a drain gives the time that remains, not the age |
| A hop's deficit needs its watermark, and the full allowance for overtaking | 42 |
| That watermark must have drained promptly, and under 20 anchors need 9 packets | 3, of which one was a takeover, since fixed |
| Let a hop that drained within 0.1 s of its last anchor do with 3 packets, because small samples of a real loss of 2% now end `sample_incomplete` | 13 again; not kept. That reason gives the position instead |

What is left is chance: a dozen prompt marks among packets of which 30% are late.
