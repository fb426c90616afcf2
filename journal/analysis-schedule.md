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
