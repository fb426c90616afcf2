# A live inventory

## Problem

Every update discarded all cached buckets and the index of tenants, made each controller recheck all running traces for 6 s, and, for a switch, reload, hash and send the whole directory.
Each update was a quorum read and a conditional write of its own. 50 updates a second took the acknowledgement p99 of submissions by tenant to 29 s. With 30 ms between controllers, 7 of 30 updates a second were applied.

## Design

The buckets are stored as before, so 0.3.0 reads and writes the same inventory.

| part | how |
|---|---|
| Change feed | The head names the buckets and the subjects (VMs, addresses, tenants) of its write. Whoever first meets a new head appends it to the history, from etcd's earlier revisions if it has missed some. An import or a write of 0.3.0 counts as a change of everything. |
| Cache | A bucket is valid between two versions if no write has named it since the earlier one. The oldest is evicted, where all were. |
| Tenants, switches | Each index keeps its buckets, and applies the differences of those that were named. Collectors get the changed switches. |
| Running traces | Only those with a changed subject are checked for a transfer. A NIC lookup is answered from memory until its bucket changes, and needs no quorum. |
| Writes | One writer applies all waiting updates and makes one conditional write. Other controllers send theirs to the store's leader, with an ID that the head records, so a repeat or a late copy changes nothing. |
| Imports of one source | They commit on an unchanged head, which steady updates never leave. After a failed attempt the import asks the writers for a pause of at most a second. |

## Measurements

| case | before | with the change feed |
|---|---|---|
| Submission by tenant, 50 updates a second: CPU time, acknowledgement p99 | 155 to 219 ms, 29 s | 20 ms, 36 ms |
| Controllers with 5,000 running traces: without updates, with one every 4 s | 0.6 and 1.8 cores | 0.16 and 0.21 |
| CPU time of all nodes for each of 3 switch updates a second: 406 and 40,600 switches | 55 and 340 to 420 ms | 48 and 49 ms |

The figures before are of 03a1d681 on more cores, so only the ratios compare. Traces to a prefix had already lost their index of all NICs.

The runs below had 3 million VMs and 40,600 switches. Three controllers, three collectors, a delaying TCP proxy and the client shared 2 cores of a busy machine. The client moved random NICs, changed a switch for every 20, and
submitted 20 traces a second, for 15 s. Each row adds to the one above, and is one run unless it has a range.

| change | 1,000 a second, no delay | 1,000 a second, 30 ms round trip |
|---|---|---|
| Shared writes on each controller | 89% fail; at 200 a second, 23% | not measured |
| The leader writes; no records by switch; the fastest compression | none fails, p50 2.1 s | not measured |
| Parallel compression, and reads ahead of the writer | p50 0.3 to 0.9 s | 62 to 68% fail |
| More than 16 updates in a controller's handler | p50 41 to 44 ms, p99 160 to 250 ms | none fails, p50 240 to 280 ms, p99 450 to 480 ms |

At the last row the traces' acknowledgement p99 was 110 to 200 ms without a delay and 210 to 250 ms with one, against 20 and 110 ms without updates. That misses the target of 100 ms. The cores were saturated; a run on more is missing.
At 200 updates a second it was 39 and 139 ms.

## Wrong guesses

- Shared writes alone were expected to suffice. Three writers each compressed a megabyte and two of them lost, so the throughput stayed at about 150 a second.
- The failures at 30 ms were first blamed on the fallback to direct writes after a slow answer. Sending again instead changed nothing: the cause was the handler's limit of 16 updates, which dated from one write at a time.
- The first delay redirected only new connections, and so delayed nothing. A median acknowledgement of 8 ms showed it.

## Not built

A migration still rewrites its bucket: 4 KB and about 0.3 ms for 60 bytes, and more in a larger fleet. A small key of pending edits beside each bucket would cut that about fivefold. It needs a new stored format, because 0.3.0 would read a stale bucket.
Imports still write the records of addresses by switch, which double the buckets that a new NIC rewrites.
