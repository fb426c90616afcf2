# What a trace costs a collector

## Problem

The first full-size run on separate machines took 4.1 cores of collectors and 3.3 of controllers, against a target of 4 for both. That is 19 ms of
collector CPU for each trace, whose 3,600 records take about 0.6 ms to store in the benchmark's profile.

## Where it went

A profile had no peak. Judging the evidence took 15% (33% before the first step below), TLS dials 10%, system calls 12%, and the scheduler's wake-ups
up to 18%. Each collector received 5,000 messages a second and sent 2,200. On a VM each one wakes an idle core with cold caches, so the cost follows the
number of messages, not their size.

## Steps

`go test ./internal/collector/tracer -bench HealthyTrace`: one healthy trace over six hops on virtual time, the six agents included, no sockets.
Three runs each, on a shared machine.

| step | time | messages |
|---|---|---|
| First version | 5.2-5.7 ms | 104-110 |
| Judge once after all hops have sent their last records, not after each | 3.4-3.7 ms | the same |
| Judge only the two ends of a run of pending packets | 3.4-3.8 ms: no gain on a healthy trace | the same |
| Flush every 15 s instead of 4 s; no watermark on subscribing; the mark limit goes with the first grant; no judging while all is well | not timed | 69 |
| Release a fully proven trace without another watermark | 2.3 ms (one run) | 56 |
| Keep records in order of arrival and sort them when judging | 2.4-2.7 ms against 2.5-2.8 ms: none | 56 |
| Statuses say that a hop has delivered or suspects a loss; records wait for the end; no poll before a grant | not timed | 42 |

With the first step, the wait for records that only complete the path's picture went from 1 s after the last proof to 2 s after the last mark. A trace with a slow middle
hop then ends 0.75 s later, and I raised the limit of that virtual-time test from 33 s to 34 s.

On real processes at 0.3 of the reference load, the flush, release and hint changes together took a collector from 119,000 received messages to 79,000, and the
collectors from 2.19 cores to 1.64. The last step gave 58,000 and 1.31 cores. The machine was oversubscribed, so only the counts are firm.

**Why a slow flush is safe.** A slow flush loses more evidence when a hop restarts. That matters only for a trace that is losing packets, so each hop reports at once
when it first sees an ID skipped or a packet arrive before the last one left. The collector then fetches watermarks after one transit bound, and at tripling
intervals. Healthy traces pay nothing for it.

**GOMAXPROCS and GOGC**, four clusters side by side at 0.12 of the load, one run each:

| setting | collectors | controllers | memory of collectors | acknowledgement p99 |
|---|---|---|---|---|
| default (32) | 0.67 cores | 0.69 | 321 MiB | 47 ms |
| GOMAXPROCS=2 | 0.59 | 0.63 | 306 MiB | 55 ms |
| GOMAXPROCS=1 | 0.52 | 0.53 | 296 MiB | 76 ms |
| GOGC=300 | 0.65 | 0.67 | 526 MiB | 40 ms |

One processor saves a fifth by never waking a second thread, but a takeover or a backlog needs the others. So a node now sets GOMAXPROCS from its own CPU use
every 50 ms. Three clusters side by side, one collector at 73 traces/s, one run each:

| GOMAXPROCS | collector | controllers | acknowledgement p99 | excess p99 |
|---|---|---|---|---|
| fixed at 32 | 1.01 cores | 0.92 | 48 ms | 0.80 s |
| **follows the load, at least 2** | 0.81 | 0.85 | 49 ms | 1.04 s |
| follows the load, at least 1 | 0.79 | 0.75 | 55 ms | 1.46 s |

The machine was oversubscribed, which is the policy's worst case: a starved process looks idle, and gets no more threads. I took the minimum of 2. On a quiet machine at full load that left
collectors at 2.60 cores and controllers at 1.69, so controllers, which gained the most from a minimum of 1, now have that. At full load on
separate machines it gained nothing that one run can show: 2.26 cores against 2.28, with an acknowledgement p99 of 73 ms against 66.

## Under a backlog

Wrong guess: I took judging to be cheap enough to run after every batch once marking had ended. When 18 million held records were released out of order, each batch
judged its whole trace again. That took 48% of the CPU, verdicts fell to 110 a second against 220 arrivals, heartbeats came late, traces changed owners, and the backlog never
drained. A trace whose hops have not all reported is now judged at most every 0.9 s, a watermark that no packet waits for causes no judging, and a scheduler bounds the
tracers that advance at once.

The same run took 4.1 GiB in the collectors. A list of 24-byte records for each packet, with room to grow, was 111 KB for a six-hop trace, by calculation. Runs of 16-byte records
in order of arrival are 58 KB; they are freed as soon as the verdict is stored, and a review keeps only the fates. That gave 3.0 GiB, of which
about half was garbage, so GOGC now follows the live heap: 128 MiB of headroom, between 40% and 200%. That gave 2.3 GiB, against a target of 2. Refusing to read from agents above a budget was
rejected: traces that each hold part of their records would wait for one another.

## One event loop

A trace still cost 118 context switches and 76 reads for 34 messages. Each connection had two goroutines, whose stacks had grown to run tracers. Now one loop
polls its own epoll instance every 10 ms. It reads each ready socket once, advances each tracer once for all its events, and writes once to each agent. After its handshake a
socket leaves Go's poller, and `crypto/tls` runs on buffers. A phase that takes over 5 ms continues on all processors, which replaces the scheduler.

`peak` at `--scale 0.25` with one collector, on 8 cores of a busy machine, one run each. Times vary by 10% or more there, so the shares of a profile are given too.

| step | CPU for a trace | context switches | evidence of its own gain |
|---|---|---|---|
| Before | 9.7 ms | 118 | |
| Event loop | 7.5 ms | 24 | 37 reads; scheduler 10% to 4% |
| The four changes below together | 6.7 ms | 28 | |
| Use the last review's summary for the verdict | | | sealing 5.7% to 1.4% |
| Grow a task's stack in one step | | | stack copying 3.2% to under 1.4% |
| A heap goal instead of 128 MiB of headroom | | | marking 7.3% to 4.2%, for 120 MiB; the goal then went from 448 to 384 MiB |
| Add records by runs | | | 4.2% to 4.1%: none. Cache misses dominate. |

At 0.16 of the load, side by side: a minimum of one processor took 7.2 ms to 6.6, and 25 context switches to 17. A profile-guided build on top took 7.0 ms, so it was
rejected. A P-256 key exchange was 14% faster than X25519 in one noisy run and equal in [three earlier ones](tls-choices.md), so X25519 stays. A trace was judged 6.2 times, 3.9 times
after the end of a lossy sample, because every hop seems current until the first hop's last records come. Judging now waits for those; that gain was not measured alone.

Full size on a quiet 32-core VM, `peak` with 61 s of arrivals, seed 5, alternately. The host took CPU from the first two pairs.

| commit | collectors, cores | controllers, cores | collectors, MiB | excess p99, s |
|---|---|---|---|---|
| 210f61b | 2.67, 2.70, 2.54 | 1.69, 1.61, 1.42 | 1,093, 1,090, 1,082 | 0.21, 0.19, 0.19 |
| 35003f1 | 1.66, 1.59, 1.25 | 1.51, 1.40, 1.13 | 1,550, 1,507, 1,578 | 0.26, 0.25, 0.24 |

That is 6 to 7.5 ms a trace against a roofline near 1 ms. What remains: writes to agents 17%, dials 16%, judging 13%, the store's client 9%, reading 6%, adding records 5%.
Not tried: holding releases back for other requests to the same switch (about 2% by calculation), fewer fetches during a total loss (3%), and generated decoders (3%).

## Admitting whole traces

Each hop of a trace that is not admitted sends at most 1,024 records, so a trace of the default cap needs no admission. A larger one is admitted from one of two budgets of 8 million
records: at its start if there is room, or once it is blocked, that is, its marking has ended and a hop has sent all that it may. With one budget, complete samples would wait for
traces that still mark. Without the second condition, a hold would let every trace in before any record came. A trace is admitted regardless near its deadline.

`headroom-backlog` at 100 marks a second with one collector, on a busy machine, one run each:

| records waiting | collector before | after | excess p99 before | after |
|---|---|---|---|---|
| 28 million | 931 MiB | 520 MiB | 4.9 s | 7.3 s |
| 42 million | 1,291 MiB | 777 MiB | 8.8 s | 14.0 s |

Memory still grows with the number of traces, by the first 1,024 records of each hop, and the drain is slower. The full 910 million were not run again. In 10,000 simulated schedules, a
limit of 40 records for all changed conclusive traces from 90.73% to 90.72%.

## The backlog at full size on one machine

`backlog` with the hold at 35 s and 78 s of arrivals, on the quiet VM, alternately. The stand-in switches share its cores and lagged by 2 to 6 s at the release.

| commit | collectors, MiB | affected excess p99, s | the others, s | untrue reasons |
|---|---|---|---|---|
| 210f61b | 2,869, 2,699, 2,805 | 8.4, 7.7, 9.7 | 7.3, 6.2, 8.7 | 31, 24, 3 |
| 577b068 | 1,867, 1,892, 1,922 | 5.5, 5.9, 6.4 | 2.1, 2.4, 2.8 | 9, 8, 17 |
| c50783e, two later runs by themselves; lag 8 s | 1,830, 1,862 | 7.3, 7.5 | 3.3, 3.6 | 0, 0 |

**Untrue reasons** fail the gate of wrong verdicts. Those that were read gave `hop_unreachable` or `records_incomplete` for some packets. The inferred cause is the verdict of a total
loss, which was sealed 1.5 s after the stop while replies and records waited in the backlog. Silence now counts from the end of a backlog on the connection or in the loop
(in 577b068), and such a verdict waits up to 15 s for connected switches (in c50783e). The excess misses its targets of 5 s and 1 s. How much of it is the lab's lag, and how much the longer wait, was not separated.

**One processor was too few** on a busy machine: the collector never got 80% of a core, so GOMAXPROCS would stay at 1. A phase that is estimated at over 100 ms now takes all processors.
With both changes, 0.2 of the load went from an affected excess p99 of about 4.6 s and 10 untrue reasons to 0.9 s and none, but the machine was also less busy.

**The traces with 35 to 39 s of excess** were all submitted in the first 3 s, and so finished marking just as the hold began at 35 s. Any delay against the reference, such as the first grant's
paced write, then costs the whole hold. The trace of 521 s in [headroom.md](headroom.md) had a deadline of 600 s; its cause is still unknown.

## Writes that the store refuses for good

They were repeated every second for ever. Now the trace stops marking, a refused verdict is replaced by an inconclusive one whose records are attached instead, and each refusal halves the
late records of a write. After 20 refusals the collector stops driving the trace.

## Details at 0.4.0

The manual has these in shorter form.

### Inside a collector (architecture.md)

An **engine** without I/O holds the collector's logic, and the simulation runs the same one. One event loop serves all its traces and connections. Every 10 ms it reads the agents that have sent something, advances each affected trace once, and sends each agent its
requests in one message. A burst of work spreads over all processors. Batches of records stay encoded until their trace's turn, which comes after the traces that have none and in
slices of 25 ms, so a new trace does not wait behind a drain.

A trace analyzes its evidence only when a round of watermarks or a missing premise has been answered, and the verdict rests on an analysis of all of it.
A missing batch is asked for again after 0.5 s. After a slow reply the trace waits as long as that reply took, up to 10 s or a quarter of the time until its verdict is due, because a backlog may arrive out of order.
If the reply took 2 s or more, the trace is not judged either until the rest has come or that time has passed.

A trace with a cap of 512 packets or more must be **admitted** before a switch sends more than 1,024 of its records. A collector admits traces at their start while their estimated
records fit 128 MiB, and has another 128 MiB for traces that have finished marking. The other records wait at the switches. A trace that is cancelled or near its deadline is always admitted.
