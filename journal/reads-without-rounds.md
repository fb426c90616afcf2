# The log's batches confirm the inventory

## Problem

At 101ad173, three controllers took about 7 ms of CPU time for a trace of `peak`, against a goal of 2.7. [Earlier passes](controller-floor.md) had found a flat profile. Since then, a
[fix](bugs/trace-resolved-from-stale-inventory.md) had put a quorum round before each submission.

| for all three, at 310 traces a second | a second | for each trace |
|---|---|---|
| Reads of etcd | 510 | 1.6 |
| Raft proposals, and synchronizations of each log | 74 | 0.24 |
| Commits: two grants, the verdict, the end of attachment | 1,250 | 4 |
| API calls | 670 | 2.1 |
| Allocations | 1.2 million, 160 MB | 4,000, 520 KB |

A round is up to six messages between the members, and a proposal about eight. So rounds were most of Raft's streams, which took 12% of the profile, and they woke the scheduler too.

## Options

| option | result |
|---|---|
| One round at each tick, for which the batch waits ([patch](experiments/tick-rounds.patch)) | 4%. Reads fell only to 270 a second, and the batches missed each other at the leader: 91 to 96 proposals instead of 78 to 87. The acknowledgement p99 rose by 3 to 18 ms. |
| The previous tick's batch as the round | Not built: 20 ms more for each acknowledgement. |
| An update waits 50 ms before it returns, and a submission uses a round of that age | Not built. It rests on clocks, and a sequential updater would make 20 updates a second. |
| etcd compares each bucket that a request has read | Not built. Each comparison loads the bucket on each member, which by calculation costs more than the round. |
| The leader checks each request's buckets against the inventory's history | Not built. It would also serve a busy inventory, but needs the rejection of single commands, and an order between batches and updates. |
| **The batch is conditional on the inventory's revision** | Chosen. It is one comparison a batch, and uses no clock. |

If the condition fails, the submission is resolved again after a round. So is a refusal. A controller predicts an unchanged inventory only after 4 s without a change. **With more frequent updates, submissions keep their rounds and gain nothing.**
A leader of 0.4.0 would ignore the condition, so such a batch is sent in a form that it refuses, and its sender then writes directly.

An owner lookup can wait for a tick. It joins the next batch without a command, and then reads the member's own copy. That needs no prediction.

## Measurements

`peak` at full size with 60 s of arrivals, on an idle VM with 32 vCPUs. Each row has two runs, interleaved with the others. "After" also has the changes of the next table that concern `peak`.

| | controllers' cores | as a multiple of the collectors' | memory, MiB | reads a second | acknowledgement p50; p99, ms |
|---|---|---|---|---|---|
| Before | 2.06, 2.10 | 0.98, 0.99 | 1,651, 1,358 | 522, 510 | 21, 21; 42, 40 |
| After | 1.88, 1.61 | 0.82, 0.80 | 1,328, 1,339 | 221, 216 | 21, 21; 47, 54 |
| After, with ticks of 25 ms | 1.59, 1.54 | 0.79, 0.76 | 1,350, 1,345 | 215, 212 | 24, 24; 70, 49 |

The host was busier during the first run of the last two rows, in which the collectors took 2.28 and 2.01 cores against 2.02 to 2.11. By the ratio, **the gain is 18%**, from about 7.1 to 5.8 ms a trace. Most of the remaining reads are local.
Ticks stay at 20 ms, because 25 leave no margin under 50 ms. The p99 rose with the gain. The probable cause is that a controller now stays below 0.6 cores, and so runs on one processor.
It now keeps two above 0.35 cores. That came after these runs, and by the [earlier measurement](controller-floor.md) gives back up to 7% of the CPU time.

| change | its own gain |
|---|---|
| A stored verdict and its evidence go to an unlimited binary client without being decoded | 2.8% by the earlier profile |
| A controller decodes and keeps a plan without its hints | Plans were 10% of the live objects in `peak` and 26% in `zone-loss`. Not measured alone |
| Those two, with a combining window of 5 ms that was not kept | 4 to 7% over the rounds at ticks, in three runs side by side with 370 switches and small traces |
| The conditional batch, and lookups that join a batch | About 13%, by difference |
| etcd commits its database after 1,000 operations | Its read buffer kept 50 MB of the import. The resident memory did not fall beyond the noise |
| Grouped incidents locate all their members in one scan of each small run, and keep the fleet's labels | Those were 4.9% and 1.8% of the profile of `zone-loss --scale 0.406`. Not measured afterwards |
| Outages are listed outside the goroutine that applies the log, and under a mutex of their own | No CPU time. In that profile, the listing held up the log for about 34 ms twice a second. Not measured afterwards |

## Wrong guesses

- A round at each tick was expected to save 14%. On busy cores a round often took too long to be shared, and it delayed each controller's batch by a different time.
- A trace's second signature was expected to repeat the first. Both commits add grants.

## What stands in the way

| part of the 5.8 ms | share, % | why it stays |
|---|---|---|
| HTTP/2, Connect and the handlers, with resolving | 26 | Two calls a trace. A server of our own might save a third of that, at the system's most exposed boundary |
| Raft, its log, etcd and the batches | 21 | 74 proposals a second. A fifth fewer, with longer ticks, saved 4% |
| Checking, wording and encoding commits | 12 | Each verdict is verified |
| Garbage collection | 10 | No source has a tenth of the allocations |
| Applying the log | 7 | Every controller serves every read and list |
| The scheduler | 7 | |
| Assignments, with two signatures | 4 | |
| The archive, lookups and the rest | 13 | |

A controller's 450 MiB are about 130 of live heap, as much headroom, 20 of stacks, and the mapped database and program. Only the mapping can go without a cost in CPU time, and that would free no memory.
