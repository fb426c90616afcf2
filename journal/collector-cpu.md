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
| A connection releases its parsed certificate | 20 of 185 MB of the live heap at full size, by that profile. Removed again: it wrote to a slice that `crypto/tls` documents as read-only |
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

## Result

One collector, f90c8cfe against 38655bf2, which has other changes of the same day too. The runs alternated, each with its own lab, on 4 cores of a busy VM. They were unscored, and measured from 38 s to 63 s.

| scenario | f90c8cfe, ms a trace | 38655bf2 | MiB before | after |
|---|---|---|---|---|
| `peak` at a scale of 0.25, 75 traces/s, three seeds | 6.44, 6.49, 6.73 | 5.24, 5.14, 5.59 | 316 to 326 | 323 to 331 |
| `incident` at 0.12, without kills and reboots, one seed | 7.58 | 6.85 | 300 | 314 |

**Both goals are missed.** The CPU time of `peak` fell by 19%, where the goal needed 63%. Memory follows the heap goal, not the live heap, and did not fall. The messages of a trace are unchanged, and
the package has 83 more lines.

## What stands in the way

A profile of 38655bf2 in that `peak`, at 5.1 ms a trace:

| part | share | ms | what it would take |
|---|---|---|---|
| Summaries, analyses and the verdict | 21% | 1.06 | Fewer rounds, which lengthens waits, or an incremental form of each pass |
| Dials and handshakes | 19% | 0.96 | Standing connections. 40,000 hypervisors exceed a collector's 20,000 descriptors, and each takes about 10 KB of heap |
| Receiving: 33 reads | 13% | 0.65 | Fewer statuses. A loss on a link has 47, of which about a third come from hints |
| Other work of `Advance` | 11% | 0.54 | Advancing only the hops that have changed |
| Sending: 27 writes | 10% | 0.52 | One request without a lease for a hint, in place of two subscriptions and a release |
| Decoding and storing records | 8% | 0.42 | Summaries of healthy runs from the agents |
| Garbage collection | 6% | 0.29 | More memory |
| Sessions with controllers, and encoding commits | 5% | 0.26 | Fewer than four commits |
| Go's scheduler and monitor thread | 5% | 0.24 | Dials and controller sessions on raw system calls: any other call makes the monitor poll every 20 µs |
| The rest | 3% | 0.17 | |

Handshakes and messages alone take 2.1 ms, and 3.3 ms would need the other parts to fall by 60% at this size. None of the changes in the last column was built.
A lower heap goal would save memory. One of 224 MiB in place of 384 cost 4 to 9% of the CPU time when it was [last measured](collector-variants.md).
