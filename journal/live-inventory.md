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

## Details at 0.4.0

The manual has these in shorter form.

### Changes (inventory.md)

| | import | update |
|---|---|---|
| Method | `ImportInventory`, a client stream that commits when it is closed normally | `UpdateInventory`, which removes and then puts |
| Size | Everything, within 15 minutes | Up to 100 entries |
| Concurrency | One at a time on a controller. The last to finish wins, and replaces its source's updates made meanwhile. Its removals are checked against the import that it replaces. | Applied one after another, by the store's leader; concurrent ones share a write and fail independently. Beyond about 3,000 waiting, they get `unavailable`. With `expected_nics` it gives `aborted` if one of them has changed; `update nic` then reads the NIC again. |

An import or export fails with `unavailable` after about 9 s without a quorum.

An import is refused if it would remove more than 10% of its sources' switches, networks or NICs, as a truncated file or another cluster's would. The
removal of one entry is refused only if none of its kind would be left. `--allow-removal` (`allow_removal`) confirms it. `--dry-run` (`dry_run_entries`) stores nothing, prints
the added, changed and removed entries of each kind, and fails if the import would. The controller keeps all but 64 MiB of an import in a temporary file in `$TMPDIR`.

An export has one version of the inventory, in a fixed but unsorted order, and replaces its file only when it is complete. Importing it gives the same
inventory, unless an update has removed a switch or network that another entry still names. Imports, updates and exports are in the audit log.

Both kinds of change are atomic, and traces keep running. A trace that is submitted through another controller within the replication delay
after a change may be resolved against the earlier entries; a refusal never is. Removing a switch or network does not
remove the NICs that refer to it: a trace of such a NIC is refused. So is one from outside into a network that lists a removed gateway. Other traces ignore a removed router or gateway.

### Performance (inventory.md)

3 million VMs, 100,000 networks and 40,600 switches take 99 MiB of the store, and up to 23 MiB more if a controller of 0.3.0 could return at the time of the import. An import needs that space again until the
replaced version has been compacted.

Measured with `go test ./internal/controller -run '^$' -bench Fleet -benchtime 1x` on 8 cores of a shared AMD EPYC machine, with
the client, the controller and one etcd member in one process, while 170 traces a second were submitted:

| operation | time | acknowledgement p99 meanwhile |
|---|---|---|
| Import from CSV | 11 s | 59 ms |
| Import from JSON Lines | 12 s | 58 ms |
| Update of one NIC | 3 to 4 ms | 44 ms |

An update rewrites the buckets of its entries, about 4 KB for a migration among 3 million VMs, and that stays in the store until the next compaction. While a controller of 0.3.0 may return, it is five times as much:
until every member has run 0.4.0, or for the first hour with an external etcd. Three controllers, three collectors and the client on 2 shared cores apply 1,000 NIC and 50 switch updates a second, with 1.3 cores for the controllers:

| round trip between controllers | update p50, p99 | acknowledgement p99 of traces, and without updates |
|---|---|---|
| None | 44 ms, 160 to 250 ms | 110 to 200 ms, 20 ms |
| 30 ms | 240 to 280 ms, 450 to 480 ms | 210 to 250 ms, 110 ms |

Through the command line, on the first machine at a load average of 80, an import or a dry run takes 14 to 19 s and an export 10 to 12 s; with 300 VMs each takes 0.1 to 0.2 s. Refusing 21 million
NICs takes 320 MiB on the controller. The client keeps every NIC's name in memory.

Finding a NIC by its address, with `go test ./internal/controller -run '^$' -bench AddressLookup -cpu 4`:

| address | time |
|---|---|
| Public, or private with its network | 0.2 ms |
| Private, with a tenant that has 2 networks | 0.3 ms. A controller's first, and the first after an import, also read all networks |
| Private, with a tenant that has 2,000 networks | 38 ms |
