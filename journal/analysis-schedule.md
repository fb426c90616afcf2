# When the collector analyzes its evidence

A summary and its analysis read every record of a trace, at about 0.3 µs a record, and a lossy trace had up to 15. The counts below are from `BenchmarkReferenceTrace` in
`internal/lab/simulation`, with counters added to the tracer: five hops, the delays of `peak`, and 100 seeds a row.

## Changes that do not call for an analysis

A log of each message and analysis showed that most analyses followed a report that could change nothing: the trace's own grant, a periodic batch, or the status that overtakes a requested
watermark. A report now has one of three ranks, and a minor one waits for the next round or premise. The verdict still rests on an analysis of everything.

Three kinds of message went with them:

- Only the receiver of a lossy link flushes every 200 ms while late packets are awaited. Every hop did, for a request and a status each.
- The fingerprints of a closed sampler's last marks are asked for with those of the earlier ones, and the other receivers are asked beside the margin. Each was a further round trip after it.
- The NIC of a flow that marks at the rate limit is not looked up until a last hop reports a gap in its deliveries, or the sampler is late for the end of its grant.

| trace, with the settings of `peak` | analyses | requests + reports | NIC lookups |
|---|---|---|---|
| Healthy | 2.0 → 2.0 | 38 → 38 | 6.4 → 0.1 |
| Denied | 4.7 → 4.0 | 66 → 66 | 1.1 → 1.1 |
| Dead link | 13.3 → 8.1 | 109 → 91 | 1.1 → 1.1 |
| Link that loses 30% | 9.0 → 7.0 | 92 → 79 | 1.1 → 0.1 |
| Link that loses 2% | 11.7 → 10.1 | 112 → 102 | 3.1 → 0.1 |

A second step made the new state of a hint a minor change, and waits for a fetch that is about to be sent. The three links then had 7.1, 6.1 and 9.2 analyses. With the
[short sample](short-waits.md), a denial has 1.6 analyses and 49 messages.

## A trace that waits for a dead switch

In `zone-loss`, most traces wait for one. Each asked the switch every 2 s and the inventory every 0.5 s, and each answer advanced it. It now asks a switch that all collectors have missed for 15 s every 10 s,
because they probe it anyway, and the inventory at a quarter of the outage, up to 3 s. Hints are opened once, and not while every first hop is unreachable.

| dead first hop | advances | requests | NIC lookups | wait |
|---|---|---|---|---|
| Before | 373 | 71 | 139 | 71.5 s |
| After | 171 | 32 | 27 | 71.8 s |

## Shapes, in place of an incremental summary

The profile of a summary is flat: the largest of its passes takes 17%. Their results depend on the watermarks and the clock samples, which change with nearly every report. So an incremental
form would have needed a second version of each pass, and was not built.

Most packets have the epochs, events and flows of an earlier one. The checks for copies, other ports and shared marks now run once for each such shape, and three inner loops no longer copy records.
Summaries took 6 to 28% less time in two alternating runs of four traces, 19% on average. All 247 saved schedules gave the same history, and `TestSummaryByShapesEqualsThatOfEveryPacket` holds the two equal.

## What is left

`peak` at a scale of 0.11 with one collector, 34 traces/s for 70 s, side by side with bfea19f9 and three seeds: the collector took 0.25, 0.24 and 0.24 cores against 0.29, 0.28 and 0.27.
That includes other changes of the same time, such as heartbeats and compact marks. The third pair shared its cores with tests.

One collector at 68 traces/s of `peak`, on 4 busy cores, took 6.9 ms a trace after these steps. The target is 2.5.

| part | share |
|---|---|
| Reading and writing connections | 18% |
| Summaries | 18% |
| Other work of `Advance` | 18% |
| Dials and handshakes | 13% |
| Decoding and storing records | 9% |
| Garbage collection | 7% |

No part is a quarter, so the target needs fewer records and messages: summaries of healthy runs from the agents, and releases that wait for another message to the same switch.

## Less work for each packet, and confirmed summaries

The engine's CPU time in `BenchmarkReferenceTrace` with the mix of `peak`, from `perf`, as a ratio to the rest of the simulation, because the machine was busy. Three alternating runs each.

| step | one direction | with replies |
|---|---|---|
| Before | 0.258, 0.269, 0.277 | 0.314, 0.323, 0.325 |
| Next records once for each shape, replies sorted by the previous permutation, granted packets listed once, fewer copies | 0.229, 0.232, 0.237 | 0.255, 0.257, 0.265 |
| And no second summary after an answer that confirms the presumed owner of a port | 0.214, 0.218, 0.226 | 0.264, 0.264, 0.264 |

The parts of the first step were not timed alone. The second gains nothing with replies, which prove the port themselves. Every one-way trace of the benchmark needs the lookup, and by its paths about 40% of those of `peak` do.
Of 5,000 schedules each, `--situation any` went from 81.191% conclusive to 81.198%, and `--compact-links` from 71.065% to 71.059%: one trace each way. The same two seeds of each failed before and after.

Both versions as collectors of one cluster, `peak` at a scale of 0.16, 25 traces/s each, three seeds, unscored:

| version | ms a trace | KiB allocated |
|---|---|---|
| Before | 9.05, 8.36, 8.41 | 503, 490, 462 |
| After | 8.33, 7.87, 8.45 | 448, 447, 431 |

That is 5% on average, and near the noise. **The target of 2.5 ms is missed by a factor of three.** One collector at 75 traces/s took 7.5 ms under two profilers:

| part, after these steps | share |
|---|---|
| Summaries, analyses and verdicts | 19% |
| Reading and writing connections, of which system calls are 6% | 16% |
| Other work of `Advance` | 15% |
| Dials and handshakes | 15% |
| Garbage collection | 8% |
| Decoding and storing records | 7% |
| Go's scheduler and monitor thread | 3% |

I had expected wake-ups and system calls to matter most. The other work of `Advance` is spread over the first access to each session and epoch, from which I infer cache misses: fewer advances would help, and faster ones would not.
These were calculated from the profile and not built:

| change | gain |
|---|---|
| No full advance in the idle seconds of a healthy trace | 2% |
| Releases that wait up to 200 ms for another message to the switch | 1 to 2% |
| A P-256 key exchange: 120 to 134 µs against 148 to 170 | under 1% |
| No repeated sign of loss once the collector has fetched | under 1% |

## Components

`Tracer` had 299 methods, each of which could reach all of its state. It has 61. The others are on five layers, each of which embeds the one below, or on eight components that reach only their
own state and what they embed. The assignment follows the fields that each method uses, directly or through calls. The layer `traceProgress` is still shared by all components, and the package is no smaller.
