# The limit of running traces, and the event loop's processors

## Problem

Overload lowered a collector's throughput, and an overloaded collector used about 2 cores of 8. To reproduce both on 5 cores, each parallel step of the event loop was
made to spin for seven times its own CPU time. One collector then got the traces of `zone-loss --scale 0.04` without faults: 72 batch traces a second for 60 s, and 1.3 interactive ones.

- **The limit oscillated** between 100 and 860 running traces. It was a share of the running traces, and a trace costs most at its end, 7 s after its start. So congestion outlasted every cut, each cut stopped all starts,
  and it ended only when the pipeline was empty.
- **Any backlog counted as congestion,** although a busy collector should have a short one.
- **Each phase ran its first 5 ms on one goroutine,** of a time slice of 10 or 20 ms. The process thus stayed below the 80% of its processors from which it gets more.

## Changes

The limit falls or rises by a quarter of the traces that end, so the collector always starts between 3/4 and 5/4 of what it finishes. One limit serves both classes. A backlog under 0.3 s is no congestion.
A phase that is expected to take over 10 ms runs in parallel at once, and doubles the processors if it would take 50 ms on them.

| one run each, changed together | verdicts a second, from 29 to 74 s | batch wait p50; p99 | refused | interactive wait p50; p99 |
|---|---|---|---|---|
| Before | 26 | 40.6 s; 59 s | 509 | 11.0 s; 24.8 s |
| After | 61 | 18.8 s; 28 s | 325 | 11.6 s; 23.3 s |

Batch traces that are still following their path advance before the others, because a late claim costs their answer (`mark_unverified`). That costs throughput. On a later build, one run each:

| | verdicts a second, from 29 to 74 s | conclusive | batch wait p99, misses included | refused; of light tenants |
|---|---|---|---|---|
| In the order of arrival | 54 | 99.10% | 28.8 s | 265; 0 |
| **Those first** | 48 | 99.72% | 35.6 s | 447; 94 |

## Admission by the expected wait

In a full `zone-loss` on separate machines, the controllers accepted 150,000 traces for collectors that finished 400 to 1,100 a second. They refused by the age of a queue, which lags a flood by
the same minute. One collector then kept that age, so all automation was refused while three were idle.

A collector now reports its queue's length divided by its rate of starts. Controllers skip the tags of one that is 5 s behind the best, and refuse light tenants only if the best is at 25 s.
Moving queued traces was rejected: it needs a commit for each, when the store is busiest. Light tenants are three quarters of the flood, so with too little capacity clause 4 fails by their refusals.
On a machine overloaded as a whole (`--scale 0.1`, shortened, 5 cores) the wait p99 was still 96 s, with every gate at zero and 93% conclusive.

## What failed

In a model with one unit of work at the end of each trace (`TestFloodKeepsTheCollectorBusyAndItsBacklogShort`), for traces of 2, 8 and 30 s:

| the limit changes by | share of the capacity used |
|---|---|
| **A quarter of the ended traces** | 96%, 94%, 93% |
| A further quarter after each 6 changes in a row | 90%, 84%, 70% |
| A share in proportion to the backlog | 87%, 71%, 71% |
| A rise that doubles after 5 periods | The backlog grew without bound |

Every faster response overshoots, because the signal is a trace's duration late. The price of the slow one is that a limit of 2.5 times the right one takes a minute to come down. So late switches, which cost answers and not only time, still get the proportional cut.
