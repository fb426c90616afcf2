# Traces that an overloaded collector advances late

## Problem

In a full `zone-loss`, about 4,000 traces stayed in their proof for 270 s. They ended within their deadline of 300 s, and only when the load fell.
Their collector advanced them every 3 to 10 s. An advance that is 2 s late counts as an outage, and that had three effects which fed themselves.

| effect of each late advance | consequence | change |
|---|---|---|
| The evidence is analyzed again. An open fingerprint query made its fetch due 1 ms after the analysis | The next advance came too late for that, analyzed first, and postponed the fetch again. It was never sent | The fetch goes with the query. That also saves an advance and a message in calm weather |
| The silence of a switch begins anew, because its reply may be waiting | A dead switch whose dial was queued never became unreachable, so never down | A switch that no collector reaches has no such excuse |
| The verdict gets 5 s more | The deadline never came | At most three outages near or after the deadline postpone it |

The tracer's test network now advances every 1, 2.5, 4 or 9 s. Without the changes, each of its three tests has traces that are unfinished after an hour of virtual time.

Wrong guesses: a query to a dead switch, and a standby whose outage was never verified. The simulation cannot find such a bug, because its collectors are either paused or prompt.

Outages still extend the attachment period without a bound, by the share of the time that was not served.

| full size, separate machines, one run each | longest wait | verdicts a second in the flood | conclusive of live |
|---|---|---|---|
| 73cea6b4, seed 5107 | 299 s | 471 | 95.1% |
| 4e48e044, seed 6101 | 84 s | 997 | 98.5% |

The second run had 34 machines instead of 26, so these changes are not the only difference.

## The dials of failed switches

They are paced, and a trace could take a returned switch without a zone for down while its dial waited. It now needs a failure since the trace began, unless the zone's probes fail.
A dial also kept the class of the trace that had queued it. A later interactive trace now promotes it, and so do 64 traces once the zone answers. In seed 5107, traces had resumed at the busiest router 100 s after its return.

A first version promoted a dial if its link had an interactive request. Probes are such requests, so every dial was promoted. The test's precondition showed that.

## An early end that outlived its reason

A sender logs the dead member of a pair as its peer until an echo names the standby. An analysis in that time found the packets to end at a switch that is down. The trace then looked healthy and was not analyzed again,
so it stopped at its 66th mark as `sample_incomplete`. In simulation that hit 5 of 60 healthy traces on such a path, and none after the finding was checked again at the stop.

## Listing a dead zone

Metrics, `status` and `incidents` listed and sorted all outages under the mutex that commits need. That took 5.5% of a controller's CPU time. They now skip the switches that no trace waits for.
`BenchmarkListOutages`, with 33,000 switches of which a fifth are awaited, takes 4 ms for those and 20 ms for all; it took 24 ms.

## Three faults of the lab

- The ledger joined compact records by their sender, which the event files omitted. Every run with processes then rejected each verdict behind a compact mark. No test had both; `cases-compact-mark` has.
- The checker rejected `records_incomplete` for a claim that the switch had declared incomplete, whenever a controller was down. It now accepts a declaration within 3 s of the first mark.
- `hot-gateway-overflow` fell to 43%, which looked like the first problem above. But each `Drain` of the stand-in gateway searched its 8,000 queued packets, and a late watermark caused more fetches.
  With 5,000 traces on 7 cores the run stuck at 825 verdicts. With a wait for the queue's last packet, 99.88% were conclusive.

## What is left

`--scale 0.1` on 7 shared cores, seed 11, with the engineers' full 5 traces a second, before the change of the early end. Every gate was zero, and each overlay 99.2 to 99.7% conclusive.
The flood got 165 verdicts a second for a target of 100. Only the engineers' wait p99 missed; the run without automation was not made.

| misses of 10,589 live traces | cause |
|---|---|
| 15 engineers of 542 | A switch of the path lost power during the trace, with records that had not been fetched. In 11 it was a router with a standby, whose records the compact mark needs for the join |
| 28 | A link lost 2%, and its one or two lost marks stayed unverified. Most were among the first 9, before the receiver's ring was live |
| 12 | A link lost 25% or more and stayed unverified: 4 while the address returned to the dead member, most others on the link to the last hop |
| 2 | A link lost 2%, and no mark |

An engineer's trace that has proven a loss still waits for the 60th second of a switch that died meanwhile, which gives 70 to 84 s.

With all collectors on one core, the same scale reproduces the overload of the full size: 52 and 59 verdicts a second, 96% conclusive. Over half of the listed misses were then `hop_restarted`:
traces that had queued until the power returned met a router before its rule was live. The longest wait was 105 s.

`restarts` and `reboots` had 98.5% and 97.9% in one run each. Of their 19 misses, 7 were healthy flows whose first or last hop forwarded nothing for 2 s around the start of the sample.
The tenant lost packets then, so `no_loss` would be false, and nothing was changed.

## The return of a zone, and late compact arrivals

Since 93f592c6, a compact arrival that is not prompt is in doubt for 5 s per link after a restart. A zone's return restarts a third of all agents, and makes the stand-ins lag.
At `--scale 0.1`, seed 12, with a lag of up to 1.4 s, that cost about 130 of 9,764 live traces. A shortened run beside other work lagged by 4.3 s, and only 71% were conclusive.
A trace that began after the restart said `records_incomplete`, which was untrue in 20 verdicts; it now says `hop_restarted`. An agent that could prove how long its switch was off would need no such doubt.
With that and the fix of the discovery packets, `--scale 0.08` had every gate zero and a lag of 0.5 s. Still 123 of its 144 misses were `hop_restarted`, so each overlay had 98.1 to 98.5% and missed clause 2.
