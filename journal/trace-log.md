# Traces are written to a log of batches

## Problem

`sustained` held 1,000 traces a second and collapsed at 2,000, against a target of 5,000. A short trace cost the three controllers 5.7 ms of CPU time. In etcd it was six puts
(request, idempotency key, three states, verdict), four deletions and four comparisons. Every member applied those on one goroutine, and compaction removed them again under the same lock.
By the profile at 1,000 a second, that serial part took 0.28 ms a trace on each member, so it alone would need 1.4 s for each second of 5,000.

## The roofline of one short trace

| part | least | by calculation, for three controllers |
|---|---|---|
| API | 2 calls: the submission and the wait | 0.14 ms, at 70 µs a call |
| Collector | 3 commits and 3 assignments, in shared messages | 0.01 ms |
| Check of the verdict | One decoding and one analysis | 0.1 ms |
| Replication | 4 commands, which are 0.86 KB when compressed, decoded three times | 0.1 ms |
| etcd | No key of its own | 0.05 ms, as its share of 150 proposals a second |
| Archive | One encoding, and three index entries | 0.1 ms |

That is 0.5 ms. `sustained` now takes 1.6 to 2.0 ms, with 1,450 allocations of 160 KB in all.

## Options

| option | result |
|---|---|
| Keep the keys, with one comparison for each batch and ten times larger compaction batches ([patch](experiments/one-comparison-a-batch.patch)) | A bound only: the patch drops the comparisons, and has no fence to replace them. Offered 5,000 a second for 30 s, it acknowledged 3,800 a second for 14 s, 2,100 for 15 s and then 560. The log held 5,000 on the same machines. |
| Three puts and a deletion, with the request and the verdict inside the active key | Not built. It leaves 4 of the 10 revisions, so the serial part would still be 55% busy at 5,000 a second. The idempotency key would need the table in memory anyway, and every stored value a migration. |
| A log with a fence, so that it holds only accepted writes | Not built. Three controllers write at the same instants and would conflict in every batch, or forward everything to one writer. |
| A log of commands, with a full snapshot now and then | Not built. While the archive stalls, a snapshot is as large as the quota, and all evidence is in memory. |
| **A log of commands, with checkpoints into the released keys** | Chosen. Stored data needs no migration: it is a checkpoint with an empty log. Memory is bounded by the log. |

## What makes a replay exact

A checkpoint writes a trace as it is now, not as it was at the deleted entry, and skips traces that have been archived. The keys are therefore ahead of the remaining log, and a replay that evaluated
conditions would go wrong in both directions. A creation that lost to an archived trace's idempotency key would succeed, and one that preceded the closure of its submission would fail.
So the checkpoint records which commands were rejected up to its revision, and the replay evaluates only later ones.

Two drafts had a gap between the checkpoint's revision and its commit:

- The removal deleted the keys itself. A creation in the gap was then replayed against a later state. A removal is now only a command, and a later checkpoint deletes the keys.
- Closed submissions expired by deleting their keys, with the same effect. Expiry is now a command too.

The archive's fence and the tag space stay comparisons in etcd, one for each batch, so the table needs no history of them.
`TestNoCheckpointOrRestartChangesWhatIsRead` compares tables that restart and get late checkpoints with one that has neither.

The first version skipped an entry that it could not decode. If only one member's disk had the damage, that controller would have contradicted the others, and its checkpoint would have
deleted the entry for all. It now serves nothing until the entry is gone. A damaged key of a trace cannot be told from junk that all members have, so there a controller only leaves the checkpoints to the others for ten minutes.

## Each change by itself

`sustained` at 600 a second for 24 s, with everything on one idle VM of 8 cores, in three alternating rounds. Each row adds to the one above.

| change | controllers' cores | memory, MiB | share of the profile |
|---|---|---|---|
| Before (0f5683d) | 2.55, 1.86, 2.55 | 796 to 822 | etcd's apply and compaction: 15% |
| The log, with the archive's new index | 1.93, 1.58, 1.85 | 544 to 572 | 3% |
| A cache of 12 MiB for the inventory's VMs and addresses | 1.81, 1.37, 1.27 | 540 to 567 | Resolving a request: 10.5% to 3.5% |
| Small verdicts are compressed only with their batch; tags are reserved ahead | 1.60, 1.52, 1.82 | 546 to 559 | Compressing commits: 4.8% to 1.2% |

The VM's speed varied by a third between runs, so the last row shows no gain here, and only the profile supports it. Reserving tags ahead removes a second commit from one submission in each
block of 256; that was not measured by itself. The cache does little for 3 million VMs.

All together, at 2,000 a second for 24 s on one idle VM of 32 cores, alternating:

| | controllers' cores | memory, MiB | acknowledgement p99, ms |
|---|---|---|---|
| Before | 7.28, 7.00, 6.65 | 1,690, 1,644, 1,594 | 101, 76, 66 |
| After (bd32c05) | 3.47, 3.33, 3.51 | 903, 919, 912 | 38, 39, 42 |

## The tail at 5,000 a second

30 s on the same separate machines, one run each, in this order. The first ran while the other machines were starting.

| batches | processors | acknowledgement p99, ms | controllers' cores |
|---|---|---|---|
| Every 25 ms, or at 48 KiB, with 3 in flight | By load | 789 | 10.2 |
| The same | All 8 | 124 | 9.6 |
| Every 30 ms, with 2 in flight | By load | 99 | 8.0 |
| **Every 25 ms, with 2 in flight** | **All 8** | **77** | 8.9 |
| As the first | By load | 120 | 9.5 |

The guess was that smaller, more frequent batches would smooth the bursts ([patch](experiments/early-batches.patch)). They are not aligned between controllers, so Raft shares less, and both
CPU time and the tail grew. With them, a run of 7 minutes held 5,000 a second with a p99 of 317 ms. A controller above 1.5 cores now keeps three processors for each core that it uses.

With `GOGC` 100 in place of 200, `peak` took 1,244 MiB and 3.11 cores in the controllers, against 1,652 MiB and 2.92 on other machines. The reason for 200 was etcd's index, which is now small.
It stays only for a heavy load.

Profile-guided optimization gained nothing: 2.11 to 2.24 cores against 2.12 to 2.25, in five alternating rounds at 600 a second.

## The final runs

docs/scaling.md at 2ff525e2 has them. `retention` and `failover` passed twice each on idle VMs of 8 cores. On a machine with a load average near 100, `retention` had its gates at zero but failed:
the stand-in switches lagged by 13 s, so that running traces filled their share of the quota of 8 MiB, and 2,338 submissions were refused.

After power losses of all controllers at 5,000 a second, the verdicts stopped for most of a minute. In a second such run the controllers were ready and nearly idle, while the clients' process used 7 cores, half of that in the runtime's
`timers.adjust`. The client's failover now makes a new timer in place of `Timer.Reset`. In a test with 30,000 failing calls that took `timers.adjust` from 12% of the profile to below its top 100 functions,
though the CPU time of an attempt did not change beyond the noise. The run on separate machines was not repeated, so the stall may remain.

## What remains

At 5,000 a second the profile is flat: the API's handlers 30%, HTTP/2 outside them 18%, applying the log and its observers 11%, checking commits 10%, garbage collection 6%, etcd about 7%, the archive 4%.
Two calls for each trace are half of the cost, and only an API for many traces in one call would remove that.

`peak` gains little CPU time. At 310 traces a second a batch has about ten commands, so the cost is that of about 115 proposals a second, and of caches that are cold at every wake-up.
Reading the lab's metrics twice a second is 4% of it.

## Details at 0.4.0

The manual has these in shorter form.

### Inside a controller (architecture.md)

Traces are written to a **log** in etcd. Every 20 ms, the controller of etcd's leader appends the commands of all controllers as one key, the **batch**, together with their heartbeats. A controller that gets no answer within 0.2 s appends its own. etcd checks only conditions of the whole batch.
Every controller applies the log, in the order of revisions, to a **table** in memory, so all reject the same commands: a creation whose idempotency key is taken, and an update of a version that is not the current one.

A **checkpoint** deletes the oldest batches, twice a second. Their traces have usually been archived by then. Once the log has 48 MiB, or a sixteenth of the quota, the others get keys of their own.
A controller that starts loads those keys and replays the log.

Every value in etcd has a CRC-64 of its key and content, which each read verifies. One flipped bit is corrected, and otherwise another member supplies the value. If none can, its trace is `data_loss`; if
it is a batch, the controller serves nothing. A member compares its database with the others before it serves.

Late records wait while the store is above 88% of its quota, and a verdict of over 16 KiB with its evidence above 92%. The controller asks for such a commit again when it has space. Unless finished
traces are waiting for the archive, one trace at a time may exceed these limits, so that one always finishes and frees space.

A read waits until the table has reached etcd's current revision, and concurrent reads share that request. Finished traces are read from the archive.
When commits slow down, it admits fewer submissions at a time and refuses the others at once, so that acknowledged traces finish.
