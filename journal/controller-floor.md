# What a trace costs the controllers

## Problem

Three controllers took 7.2 ms of CPU time for a trace of `peak` on separate machines, and 1,646 MiB. The goals were 2.7 ms and 1,000 MiB. The acknowledgement p99 on one idle machine was 51 to 53 ms, against 50.
[Two](controller-cpu.md) [earlier](controller-heap.md) passes had found a flat profile, so this one began with counts.

## Counts

Full `peak` at f90c8cfe, all three controllers, over 20 s. The rows with an asterisk are from the scaled runs below.

| | a second | for each trace |
|---|---|---|
| Raft proposals, and synchronizations of each log* | 53; 94 while the leader's disk was slow | 0.17 |
| Reads of etcd, most with a quorum round | 129 | 0.4 |
| Watch events | 560 | 1.8 |
| API calls | 650 | 2.1 |
| Commits | 1,250 | 4 |
| Bytes in each member's Raft log | 0.93 MB | 3 KB |
| Allocations | 1.3 million, 189 MB | 4,200, 610 KB |
| Garbage collections | 1.45 | |
| Context switches*, at 160 traces a second | 12,500 | 78 |

Scaled runs took 0.80 cores at 120 traces a second and 0.92 at 160. That is about **0.4 cores fixed and 3 ms marginal**. The fixed part alone is 1.3 ms of each trace at 310 a second.

## Method

`peak` with 3 million VMs, 370 switches, one packet a second and a cap of 10, at 120 to 160 traces a second, on 4 cores of a VM whose 32 had a load average of about 30. At 310 a second those cores saturate, and the controllers
then take only 3.4 to 3.9 ms, because they never sleep. Runs one after the other differ by 10%, so there were three other comparisons, all by `perf record -e cpu-clock`:

- **By process:** one controller of the cluster runs another build. Only work that all three share equally is compared.
- **By second:** one build switches up to three changes on and off with periods of 2, 4 and 8 s, for 64 s. The standard error is 1.1 to 1.4%.
- **By cluster:** alternating runs, as a ratio to the collectors, which are the same program in both.

## Each change by itself

Gains are shares of a controller's CPU time, from one run each unless more are listed.

| change | gain |
|---|---|
| Huge pages for 192 MiB of the heap | 3.5% and 10%, by process, with 512 MiB. That cost 20 MiB, and 100 on the controller that had imported, hence the smaller range |
| A verdict is checked against the collector's bytes without decoding those, and both it and its evidence are stored as they came | 1.9% by process: 15% of the work on commits |
| The log's states, plans and stored verdicts are decoded only as far as each reader needs; raw frames are not copied; the view's trees have smaller nodes | 1.3% by process: 15% of applying the log |
| Those two, and buckets of a large inventory read into reused buffers | A fifth fewer allocations, and 2.5% less garbage collection by process. Resolving a request did not get faster |
| An import omits the addresses by switch once no controller of 0.3.0 is left | 20 MiB of each database, and so of each resident set |
| A waiting `GetTrace` does not get the large stack in advance | Not measured alone. By calculation at most 8 KiB for each of 5,000 calls |
| The leader stops waiting once a tick has as many batches as recent ones had | Acknowledgement p50 about 1.4 ms and p90 2 ms lower, in separate runs |
| Ticks every 20 ms, from 25 | **Costs** 11 proposals a second. Acknowledgement p50 2.5 ms and p90 4 ms lower, in the quietest run of each |

All together, by cluster, at 160 traces a second:

| | before | after |
|---|---|---|
| Controllers' cores | 0.83, 0.90, 0.90 | 0.80, 1.00, 0.83 |
| As a multiple of the collectors' | 1.90, 1.94, 1.97 | 1.78, 1.83, 1.82 |
| Resident memory, MiB | 1,001, 1,014, 1,009 | 939, 942, 960 |
| Acknowledgement p50, ms | 24, 24, 24 | 23, 25, 20 |
| Acknowledgement p99, ms | 53, 54, 65 | 75, 163, 56 |

**That is 7% less CPU time and 6% less memory.** The p99 was worse in two pairs. In the second, every process took a fifth longer, so other work on the machine disturbed it. These runs cannot show whether 50 ms is met.

## What did not pay

| attempt | result |
|---|---|
| Checking commits only every 100 ms, or every 50 ms, for warm caches ([patch](experiments/tick-gated-reads.patch)) | 5.6% and 3.3%, by second. A trace would wait for that at its grant and at its verdict, and the excess p99 is already 0.34 of 0.5 s |
| Reading the API's connections only just before a tick (the same patch) | 3.1%, by second. Every read would take 10 ms longer |
| A timer slack of 0.5 ms, so that `sysmon` wakes less often | 3.8% and 0.0%, by second. An unprivileged process with cgo cannot set it for the runtime's threads |
| One processor instead of two | 6.9%, by second. Acknowledgements would then queue behind each collection |
| Profile-guided optimization, from the profile at full size | None, by process |
| Unmapping the database after each compaction | Not built. It would take 350 MiB out of the resident sets and free nothing: the pages stay in the page cache |
| Owner lookups that share the next batch instead of a quorum round | Not built. About 2% by calculation, for 15 ms more on each |

## Wrong guesses

- Saturated cores gave 3.4 ms and idle ones 5 to 7, so batching all work at the ticks was expected to save a third. The two gates together saved 6%.
- Halving the address buckets and reusing their buffers was expected to halve the 0.3 ms of resolving a request. It changed nothing measurable.

## `sustained`, and a live inventory

At 900 short traces a second, the goroutine that applies the log took 62 µs a trace, the archive's tasks on the archiving controller 70, and the writers to collectors, which sign the grants, 40 on each controller. At 5,000 a second none is over 35% busy, by calculation.
The API is over a third of the profile, and spreads over all processors. Those cores were saturated, so that run's waits say nothing.

At 400 a second for 6 minutes, with a retention of 90 s, all nodes took 801 MiB after 40 s and 831 to 835 from 220 s on, and etcd 14 to 16 MiB. The only growth that a heap profile showed is the list of recent verdicts, which is bounded.

With 3 million VMs, 40,370 switches, and 1,000 NIC and 50 switch updates a second for 20 s on 4 cores, the acknowledgement p99 of 40 traces a second was 44, 58 and 47 ms. That of a NIC update was 54, 93 and 60 ms, and none failed.
A delay between the controllers was not tried again. The 110 to 200 ms in [live-inventory](live-inventory.md) were of saturated cores.

## What stands in the way

| part of the 7.2 ms at full size | share, % | why it stays |
|---|---|---|
| HTTP/2, Connect and the handlers, without resolving | 20 | Two calls a trace, each through four goroutines of net/http. Only [bulk clients](bulk-api.md) avoid them |
| Raft, its log, etcd and the batches | 18 | Eight messages and three synchronizations a proposal. An acknowledgement within 50 ms needs 40 to 50 proposals a second |
| Garbage collection | 12 | 125 MiB live, of which a fifth is waiting calls. More headroom trades it for memory |
| Checking, wording and encoding commits | 10 | Each verdict is verified |
| Applying the log | 9 | Every controller serves every read and list |
| The scheduler | 7 | And about as much again in `sysmon`, which that profile does not see |
| Resolving requests | 6 | Three buckets of the inventory |
| Assignments, with their signatures | 4 | |
| The lab's two reads of `/metrics` a second | 4 | Only on separate machines |
| The archive, lookups and the rest | 10 | |

The fixed 1.3 ms and the API's 1.4 ms already make 2.7. So the goal needs both another transport for single calls and a log that is cheaper than etcd's; the floor of 2.0 ms assumed 0.45 and 0.55 ms for them.

Of a controller's 550 MiB, about 215 were mapped files, the database and the program, which the kernel can reclaim. 37 were stacks and 260 the heap. With the smaller database, 1,000 MiB for all three would leave 140 MiB each for heap and stacks, which is less than is live.
