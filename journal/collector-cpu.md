# A collector's CPU time and heap, third pass

[collector-cost.md](collector-cost.md) and [analysis-schedule.md](analysis-schedule.md) have the earlier passes. At f90c8cfe, full `peak` on separate machines took 8.8 ms a trace in the collectors,
and 1,110 MiB. The goal was 3.3 ms and 1,000 MiB.

## Counts

One collector with a log of every event, `peak` at a quarter of the fleet, 75 traces/s, 2,194 traces:

| trace | share | requests | statuses | batches | advances, of which idle | summaries | records, and summarized | commits |
|---|---|---|---|---|---|---|---|---|
| Healthy | 38% | 14.5 | 17.8 | 8.2 | 57, 28 | 1.0 | 3,223, 3,295 | 4 |
| Denied | 12% | 17.8 | 15.2 | 8.1 | 29, 2 | 1.8 | 146, 241 | 4 |
| Loss at a hop | 22% | 27.7 | 22.3 | 15.2 | 49, 5 | 4.0 | 595, 1,776 | 4 |
| Loss on a link | 28% | 55.8 | 47.2 | 22.3 | 73, 8 | 6.0 | 732, 3,585 | 4 |

At full size a trace also had 1.55 handshakes, 27 writes, 36 reads, and 4,100 allocations of 520 KiB in all. The live heap was 185 MB under a goal of 280, so garbage collection took 19%, against 7% at the
smaller size. Connections were a third of that heap.

## Changes

The method is that of [collector-variants.md](collector-variants.md), on 4 cores of a VM whose other cores were busy. Variants that ran side by side get different traces, so differences under about 4% are
noise. A small gain is therefore given as a share of a `perf` profile, or as a count.

| change | own gain |
|---|---|
| Huge pages for the heap and the program | 5.56 to 4.98 ms. In a second run, 6.21 ms became 5.78 for the heap, 6.08 for the program, and 5.38 for both. The earlier try, for the heap alone, had given 1 to 3% |
| P-256 in place of X25519 | 148 to about 80 µs a handshake, by the profile. Go derives an X25519 key with the general ladder. The benchmark of whole handshakes is too noisy to show it |
| One advance for a round of batches, and one in 5 s for a quiet trace | 5.96 to 5.77 ms, one run, with 2% more messages in its share of the traces |
| A connection releases its parsed certificate | 20 of 185 MB of the live heap at full size, by that profile |
| Compact leaves indexed by fingerprint, without pointers | Joining took 2.2 ms of a trace of `default-overlays`, and takes 1.0. The index allocated 270 KiB a trace, and allocates 44 |
| Only ambiguous packets are attributed | 12.8 to 8.5 ms in `default-overlays`, and 2,261 to 788 KiB. One slow arrival had made every summary match all marks again |
| A slow arrival is attributed in place once its sender's watermark covers it | 9.31 to 8.52 ms and 621 to 524 KiB in an overloaded small `zone-loss`, with the next row. Under overload no arrival is prompt, so the previous row had not helped there |
| GOGC leaves room for the scanned heap, or for 8 s of allocations | Not measured alone. Full `zone-loss` had spent 49% on garbage collection at a GOGC of 40 |
| A trace retries its dead switches together every 10 s, and an attachment that waits only for them advances every 5 s | 6.64 to 6.27 ms in `zone-loss` at a scale of 0.02, one run. Each timeout of a dial had made every trace repeat its request: 35 to 52 failures a trace |

The three changes for compact marks each gave the same outcome counts and misses in 2,000 schedules. With the fewer advances, 1,500 full-size schedules stayed at 96.967% conclusive.

## Rejected

| option | result |
|---|---|
| A profile-guided build | 5.96 to 5.88 ms, with 3% fewer allocations in its share of the traces. It takes 4 CPU minutes more to build |
| The loop every 20 or 25 ms | No gain in two runs, both on saturated cores. It would add about 0.1 s to the wait for a loss |
| No flush in the middle of a sample | It would save 15 MB and 3 batches of a healthy trace, but lost 2 of 5,703 conclusive verdicts to reboots |
| Releases that wait for another message to their switch | Not built: about 0.8% by calculation, and their answers would need further advances |
| A record layer of our own in place of `tls.Conn` | Not built: about 55 MB and 2% of the time, for security code that a library should keep |
