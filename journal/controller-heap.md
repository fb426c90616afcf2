# The controllers' heap, and five small costs

## Problem

Three controllers took about 8 ms of CPU time for a trace of `peak`, and 1.6 to 1.7 GiB. The goal was 3 ms. Garbage collection was 15% of their time in `incident` at full size.

## Method

`peak` with 3 million VMs, 3,060 switches, 130 traces a second, one packet a second and a cap of 20, on 4 cores of a shared Xeon VM. Traces last as long as in `peak`, but their evidence
is smaller, and the slow flows cause more NIC lookups. Shares are from `perf record -e cpu-clock`. One build switched each change on and off while it ran.

The profile, after the first change below:

| cause | share, % |
|---|---|
| Raft and etcd: applying and compacting 7.5, the log 4, streams 5.5, the state machine 1.5 | 19 |
| API handlers, of which reading the inventory is 5 | 14.5 |
| HTTP outside the handlers, with the relay | 9 |
| Commits: checking 4.4, decoding 2.4, wording 1.3, encoding 1 | 11 |
| Applying the log, three times | 8 |
| Marking and sweeping | 8 |
| The scheduler and `sysmon` | 7 |
| Assignments, of which signing is 2 | 4.4 |
| Lookups for collectors | 3 |
| Stack growth | 2.3 |

Across those, decoding protobuf is 11%, allocation 11% and system calls 12%.

## Each change by itself

| change | gain |
|---|---|
| An active trace keeps its plan and state encoded. Only the controller that takes its commits caches the plan, until the verdict | `BenchmarkCollectDecidedTraces`, three times: 84 objects and 4,368 bytes a trace become 11 and 1,152. A collection of 10,000 traces takes 7 to 8 ms instead of 70 to 78. The further decoding costs 1.2% |
| The heap's headroom follows the bytes that a collection scans | An import stays in Raft's memory for 1,000 proposals. In the first 30 s after it, the controllers' anonymous memory was about 770 MiB instead of 1,150, in one run each |
| One bucket is read straight from the member's key store | Reading buckets fell from 6.8 and 7.1% to between 4.9 and 6.3% |
| Verdicts are compared by their encodings first | Verifying fell from 4.0 and 4.2% to between 2.8 and 3.2% |
| A CRC-64 without the 16 KiB frame of `crc64.Update` | Not measured alone. That frame caused the stack growth that a profile attributed |
| Fewer copies of values and batches | Not measured alone |

## All together

The same workload at 65 traces a second, with both versions at the same time on the same 4 cores. It is one pair of runs, and the cores are of three periods of 16 s.

| | before | after |
|---|---|---|
| controllers, cores | 0.589, 0.577, 0.611 | 0.588, 0.607, 0.591 |
| collectors, which are the same program, cores | 0.507, 0.476, 0.467 | 0.518, 0.501, 0.493 |
| controllers' peak memory, MiB | 1,486 | 1,144 |
| their memory from 70 s on, MiB | 1,046 to 1,120 | 999 to 1,039 |

**The CPU time did not change measurably** at this rate; the profiles predict 4% less. At 130 traces a second, one after the other, the peaks were 1,491 and 1,146 MiB. Other work disturbed the first
of those runs, so their CPU times are not comparable. The encoded traces gain in proportion to the active traces, which are five times as many at full size. That, and the acknowledgement time, were not measured.

## What did not help

| attempt | result |
|---|---|
| Socket calls that the scheduler does not see ([patch](experiments/controller-sockets.patch)) | `sysmon` fell from 4.8 and 3.2% to 4.0 and 2.7%. Disk synchronizations and the audit log still wake it. Not worth a connection type of our own |
| Holding an API write of up to 128 bytes for the next one, so that headers and body share a system call (the same patch) | +1% with a standard error of 3 |
| `GOMAXPROCS` fixed at 2 or 4 | Within 3% of following the load, on cores that were 80% busy |
| Checking verdicts in batches, for warm caches | In a benchmark, a verdict took 0.81 to 0.87 ms alone, 0.54 in threes and 0.48 to 0.50 in tens. A controller already gets about three in a tick, so it was not built |

## Wrong guesses

- The scheduler and the kernel were expected to be half of the time, as in [the first profile](controller-cpu.md). They are a fifth.
- Random switching each second was expected to resolve 1%. Collections and compactions left a standard error of 3% after a minute, so the shares of a profile decided.

## What remains

The goal of 3 ms is out of reach of such steps. Each of these is about 1%: storing the collector's encoding of the evidence, parsing only the outline of a state, and net/http's scan of open
streams. A compaction of etcd reads the whole inventory, which is about 1.5% at any rate. It also keeps the database resident: 190 MiB of each controller are mapped files, which the kernel can reclaim.
