# The doubt after a restart, and the misses of `zone-loss`

## Problem

A restarted agent has forgotten which packets it gave the compact mark. A late arrival may therefore be an equal packet that its predecessor marked for another trace ([compact-attribution.md](compact-attribution.md)).
The doubt lasted 5 s for each link behind the restart, so up to 35 s. `zone-loss --scale 0.406` at 101ad173, seed 71002, on a saturated machine, missed 1,938 of 36,175 traces:

| submitted | misses | of 221 engineers | cause, in the traces that were read |
|---|---|---|---|
| Before the loss | 6 | 4 | A switch lost power before the verdict, with its records |
| In the flood, or the 100 s after it | 1,299 | 5 | Slowed marks left 12 to 40 of 60 packets in the window. Routers' sockets overflowed, and their rings were incomplete |
| In the 20 s before the return | 81 | 1 | An address returned to a router in mid-sample, before its rule was live |
| In the 30 s after it | 552 | 12 | That doubt |

## Options

| option | result |
|---|---|
| Take a switch that was unreachable for minutes to have sent nothing | Not built. A partitioned agent still marks |
| Take an arrival within 100 ms for prompt, also if the clocks can tell it from its leave | Not built: a weaker premise |
| A flag on each leave that its key is new | Not built. It is the observation below, but changes both agents and the record format |
| **Ask the sender of a late arrival for its visits of the 5 s before** | Chosen. A hop that had no equal visit has forwarded no equal packet, so only the restarted hop's own link is in doubt. It extends a claim, which every agent supports, and only when an arrival is in doubt |
| Begin the sample again after the last delivery in doubt ([the code](experiments/sample-after-doubt.patch)) | Rejected. It left 33 of 60 packets, cannot help a lossy flow, and the checker rejects a `sample_restart` for a restart before the submission |
| Begin the sample once the doubt is over ([the code](experiments/sample-after-boot.patch)) | Built, and undone: [an outage during that wait gave `no_loss`](bugs/boot-wait-clears-early-outage.md) |
| The same after every start of an agent | Not built. A Linux agent cannot tell its first start from a restart, so every trace just after an installation would wait |
| **Join the counts of two routes that balance at every anchor** | Chosen. The counts were partial at each change of route, so nothing could replace the marks that an unarmed router had stripped |

The earlier visits had a side effect, which a scripted test found: a hop's first record could precede the trace, and a restart just before the submission then passed for one during it. The first hop now dates the trace if it can.

## Results

A shortened `zone-loss --scale 0.1` on 3 busy cores, with 50 traces a second from 10 s before the return until 20 s after it, and about 1,600 live traces. One run each, with one seed, and each row adds to those above.
The runs overlapped, and the second had stalls, which gave 19 further misses.

| | misses with that doubt | all misses | verdicts that mention the doubt |
|---|---|---|---|
| Before | 177 | 183 | 379 |
| The sender's earlier visits | 24 | 56 | 74 |
| The wait after a boot, since undone, and joined counts | 9 | 20 | 29 |

The 9 began to mark within 8 s of the return without waiting, probably because the booted hint had not answered yet. The joined counts were measured only in the simulator: 5 of 5 seeds of a move to a booting router are `no_loss`, from 0,
and so is a late reroute with per-trace arming, which was a known issue. In 1,500 schedules of `equal_packets` with compact links, the first change raised the conclusive share from 65.11% to 65.36%, and no further schedule failed.

Wrong guess: a first scenario lost the zone before any trace had run. Its agents then had unused record memory and no predecessor, so neither build had any doubt.

## What remains

- A switch that dies between a trace's first mark and its verdict takes its records along. The reference has answered by then, because it pays neither the 4 s margin for late arrivals nor the loss of the collector.
  With automation running at the loss, that was 61 of 458 traces. In `zone-loss` only engineers run then, and it is 1 to 2% of theirs, so they miss 99% for that alone.
- A lossy link whose standby boots during the sample or its margin is `mark_unverified`. The standby's counters start too late.
- A sample whose last third meets the return, or whose last hop changes with it, is `hop_restarted`.
- About 0.3% of the traces lose a single mark on a link with 2% loss, and it is `mark_unverified`. Of 9 that were read, most lost one of the first 9 marks, probably before the ring of the receiver or of its standby had started, and one lost the last.
