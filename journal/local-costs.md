# Local costs of the nodes and the agents

`peak` took 12.2 to 13.3 ms of CPU time a trace, and the agents' buffers 957 MiB against the 377 of 0.3.0. This pass looked for gains that need no change of protocol or design.
[collector-cpu.md](collector-cpu.md) and [controller-floor.md](controller-floor.md) have the earlier ones. **It gains about 1% of the CPU time, by the profiles, and 15% of the buffers. The targets of 6 ms and 2 GiB stay missed.**

## Method

`peak` with one collector, 2,000 to 10,000 hypervisors and 50 to 150 traces a second, all on 4 cores of a VM whose other 28 were busy. The VM has no instruction counter. Runs one after the other differ by up to 20% in CPU time,
so each gain is a share of a `perf` profile or a count of bytes, from one run of each build. Shares at full size are from the profiles of [where-the-time-goes.md](where-the-time-goes.md).

## Why the agents' buffers grew

The figure is the sum of each switch's own peak, so it is mostly 40,000 hypervisors with one or two traces each. These are the means at the release of 14,847 logs and 11,992 rings:

| | bytes | in use |
|---|---|---|
| A trace's log at one switch | 3,909 | 174 records, of which those at a tunnel have a fingerprint of 4 bytes |
| Its [fingerprint ring](fingerprint-rings.md) | 6,813 | 70 entries, or 1,670 bytes |

The rings, which 0.3.0 lacks, were 58% of the bytes. 3 KiB of each are its reserve for a burst of 128 packets. But a refill added a whole reserve as soon as one entry had been taken, so 83% of the rings had exactly 6 KiB.

| a refill adds | buffers, MiB, at 50 traces/s |
|---|---|
| The whole reserve | 80.3 |
| What is missing, and at least an eighth of the reserve | 66.5 |
| **8 times the latest use, from 16 entries up to the reserve** | 68.5 |

Each run had every gate zero and no miss. The last design leaves a flow of 16 or more packets between two refills as it was. A slower one loses the slack that let some bursts of 129 to 255 packets pass.
The agents for Open vSwitch and Linux do not depend on the reserve. The rest is the price of telling a lost packet from a stripped mark.

## CPU time

| change | own gain |
|---|---|
| The batcher and the combiner no longer reset a timer. After a reset the runtime scans all timers of the processor, and each waiting API call has one | `timers.adjust` fell from 1.4 to 0.5% of the controllers, at 150 traces/s of one packet a second. It was 1.8% at full size |
| A summary reuses its list of vanished marks, and four other lists are sized or skipped | 513 to 480 and 482 KiB allocated a trace at 50 traces/s, and 340 to 333 at 150. The CPU time is below the noise. 1,000 simulated schedules gave the same report |
| The gauge `unreachable_switches` counts without listing the waiting traces. It was 4.2% of the controllers in full `zone-loss`, whose lab reads it twice a second | 44 to 45 ms became 15 ms for each read, all under the mutex of the commits. That is three runs of a benchmark with 9,100 switches and 30,000 traces |

## Not built

A log of every message of three traces showed none that is repeated without a purpose, apart from the second subscription of each hint. What else the profiles offer:

| option | share, by the profiles | why not |
|---|---|---|
| Quorum reads share the next batch of the log. There are 135 a second, against 78 proposals | About 5% of the controllers, by calculation | It changes how reads are linearizable, and an owner lookup would wait 15 ms longer |
| Pools for encoded batches, frames and facts | A fifth of a collector's allocations, or about 5% of its time | Each needs a rule of ownership, and batches need size classes under a backlog |
| Sealing clones only what it keeps | Under 1% of a collector | It would have to detach fields of the log for the clone |
| No signature for a commit without a new grant | Under 1% of the controllers | A subscription would have to know which grants its collector has |
| `GOMAXPROCS` falls faster. It is 2 to 6 at full size, for under one core of work | At most 3%, by the scheduler's share | The acknowledgement p99 has 2 ms of margin, and 4 cores cannot show the effect |
| One claim for all equal marks at a hint | 2 to 6% of a collector in `zone-loss` | Which epochs get a claim depends on each mark's time |
| A larger heap | Garbage collection is 16% of a collector and 9% of a controller | Memory misses its target too |

A third of a collector's live heap belongs to `crypto/tls` connections, and a ninth to resumable sessions. The loss wait was not changed: its p99 was 19.3, 19.4 and 20.2 s in the three runs above, of 1,167 traces each.
