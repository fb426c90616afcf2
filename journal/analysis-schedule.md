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

No part is a quarter, so the target needs fewer records and messages: summaries of healthy runs from the agents, and releases that wait for another message to the same switch. A healthy trace to
a load balancer is also summarized twice, because the inventory is asked about its ports only after the first summary.

## Components

`Tracer` had 299 methods, each of which could reach all of its state. It has 61. The others are on five layers, each of which embeds the one below, or on eight components that reach only their
own state and what they embed. The assignment follows the fields that each method uses, directly or through calls. The layer `traceProgress` is still shared by all components, and the package is no smaller.
