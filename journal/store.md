# The store: conditional writes, hedged requests, one watch

## Problem

An acknowledged trace must get one verdict, and its grants must stay under the cap, while any process is killed, paused or cut
off. A write must not stall for much longer than an election. etcd gives no sign that a proposal was lost with its leader,
and clientv3 keeps a paused member in its round robin and keeps a watch on it.

## Safety

An active trace is one key: version, random write ID, plan and state. Every change is one transaction conditional on the
first 16 bytes of that value. The verdict is stored in the write that sets `decided`, which is never cleared, so it is
write-once. The store also checks that grants only grow, do not overlap and fit the cap, against the value it swaps out.

etcd's mod revision was rejected as the version. It starts again in a restored store, so a collector that outlives a restore
could match by chance and overwrite `restored_from_backup`. A restore sets the upper bits of each version at random.

Every request is also conditional on the format key, which a restore changes first and last. A half-restored store therefore
serves nobody, including processes that opened it earlier.

## Retries

Per-try timeouts were rejected without being built: with a 100 ms timeout no write ever succeeds on a disk that needs 500 ms.
Requests are hedged instead. A copy goes to the next endpoint every 200 ms, earlier copies stay open, and the first reply wins
and chooses the endpoint. The price is that any copy may be applied late, so each write is conditional on a state that it
ends, and the write ID tells a caller that the winning write was its own.

Watches follow that endpoint. A linearizable probe moves them off a member that is paused or has no quorum. Progress requests
show a watch that is stalled on a healthy member. etcd sends no progress to a watch whose start revision is in the future, so
watches start at the last revision seen and skip its events.

Time from the fault until a trace was created, granted and seen by another client's watch, in one run of
`TestWritesAndWatchesSurviveMemberFailures` (three members, election timeout 500 ms, before writes were paced):

| fault | time |
|---|---|
| none | 8 to 29 ms |
| a member's replies held | 0.23 to 0.50 s |
| a follower cut off from its peers | 0.38 s |
| the leader cut off | 0.90 and 1.00 s |
| the leader stopped | 0.71 s |

## Collector membership

Leases were rejected: a new leader extends them all, and they measure time, which passes during an outage too. A collector
instead counts its own heartbeats as they come back through its watch; a peer is dead after five without one from it.

The first version failed its own test. A collector that could send but not receive kept hedging one heartbeat, each copy was
applied, and its peers kept it as an owner although it could drive nothing. Only a higher sequence number counts now, and the
number advances only after a reply.

## Retention

Every controller removes expired traces, so no leader is needed. Its notion of time advances no faster than its monotonic
clock, because one forward step of the wall clock would otherwise erase every verdict.

That missed a clock that is already wrong when a controller starts: one controller restarted 31 days ahead deleted every finished
trace within 90 s. The time is now kept in the store, and each pass moves it toward the controller's wall clock by at most twice the
monotonic time since its last pass. A wrong clock that lasts for T expires traces about T early, or less while right clocks pull back.
Comparing the controllers' clocks was rejected: it needs membership, and does nothing for one controller. A new cluster has no
stored time, so it trusts the first controller that makes a pass.

## An inventory update that was applied twice

A copy of an update whose reply was lost failed its comparison, and the caller recognized its own write only if it was still the
newest. Otherwise it applied the update again, over the later one. It now reads the versions of the head key back to the one that it
started from, which etcd's history keeps. A list of recent write IDs in the head was rejected: it is bounded, and an import replaces it.

## Format 2

Format 2 has no index keys and no key for a running trace; see [trace-listing.md](trace-listing.md). One small key with the outcome
replaces them, next to the trace's key, so that one watch sees both. A process that opens format 1 changes the format key and
deletes the old keys in one write. Old verdicts get no outcome key: the index decodes them instead, until retention removes them.
The format key had to change, because an old collector would store a verdict of which no new controller learns. Backups never held
index keys, so their format is still 1.

## Large evidence

Evidence over 1 MiB was omitted. Packets with the same events share a trail, so the size depends on how many differ. Real agents and the tracer, on virtual time:

| packets | path | trails | compressed |
|---|---|---|---|
| 1,000 | 8 hops; 64 hops | 1 | 0.8 KB; 2.5 KB |
| 300; 1,000 | 64 hops, with a random branch at each | 300; 1,000 | 0.36 MB; 1.19 MB |
| 1,000 | 8 hops, fragments of datagrams of up to 9,000 bytes | 784 | 0.56 MB |
| 300; 1,000 | The same, of up to 65,000 bytes | 294; 979 | 1.10 MB; 1.75 MB |

So the default cap reaches it. Rounding the times was rejected unbuilt: it has no bound, and can cost a proof. Evidence over 512 KiB is now written in
parts before its verdict. Above 70% of the quota it is still omitted, because thousands of such traces would fill the store, and then no trace could finish.

## Details at 0.4.0

The manual has these in shorter form.

### Settings (operations.md)

The keys of a `--config` file are the names of the flags, a flag overrides the file, and an unknown key is an error.
`hoptrace controller --help` and `hoptrace collector --help` list them all. Give every controller the same limits.

| Flag | Default | Meaning |
|---|---|---|
| `--max-running-traces`, `--max-running-traces-per-tenant` | 100000, 5000 | More are refused before the acknowledgement, with a retry delay. One caller can use 94% |
| `--max-packet-cap`, `--max-marks-per-second` | 1000, 1000 | Maxima of one trace |
| `--max-window`, `--max-deadline` | 1h, 65m | Maxima of one trace |
| `--retention` | 720h | How long a trace is kept after its verdict; archive.md has the archive's other flags |
| `--store-quota-bytes` | 8 GiB | New traces and imports are refused at 85%, so that acknowledged traces can finish. The file can grow beyond it by an eighth, or 128 MiB |
| `--store-history` | 10m | Age at which overwritten values are compacted, unless archived traces have made that necessary sooner |
| `--source-address` | | Local IP address of connections to other nodes |

### External etcd (operations.md)

Give controllers `--store-endpoints`, `--store-ca-file`, `--store-address` and `--data-directory`. For the archive, add `--archive-url`, or
`--initial-cluster` with every controller's peer address, the same on all, or both while segments are on the disks. A collector's `--store-endpoints`
are the controllers' store addresses, as always. Controllers present their own certificates, or `--store-certificate-file` and `--store-key-file`. Membership, compaction (a trace leaves
up to 4 KB of history, and a backup must read etcd before it is compacted) and defragmentation are then yours, and there is no disk guard: never start an etcd member under its
old identity with an empty or restored disk.

Start etcd with `--client-cert-auth`, and with the authority's `ca/ca.pem` as `--trusted-ca-file`. That admits only controllers, because collectors are certified by a second root, which other
programs find only in a node's `ca.pem`. A controller checks each member when it first reaches it, and exits with the reason if the member:

- asks for no client certificate;
- trusts an authority that certifies collectors: a node's `ca.pem`, an authority of your own that does, or one that an earlier release created. With the last two, issue the controllers'
  `--store-certificate-file` and `--store-key-file` from a separate authority, and let etcd trust only that;
- is older than 3.4, or is 3.5.0 to 3.5.2, which can lose a write in a crash.

etcd before 3.4.31 or 3.5.13 can report a watch's progress ahead of its events, so controllers watch all of its keys instead, and need the permission to read them.
The quota of etcd before 3.6 is read from `/metrics` at its client address; if a proxy blocks that, give it as `--store-quota-bytes`. etcd reads no revocations.
If etcd denies its status to the controllers' account, as 3.6 does without the role `root`, they need `/metrics` for its size too.

### Sizing (operations.md)

Put the data directory on an SSD with free space for the archive and for three times the quota: a repair and a defragmentation each write a second copy.
Keep the controllers within a few milliseconds of each other, in separate failure domains; the store's election timeout is 500 ms.
Run enough collectors that the others can carry the load of one; each holds a connection to every switch that its traces touch.
performance.md and scaling.md give the cores and memory for a load. A node uses only as many processors as its load needs,
up to `GOMAXPROCS`. A controller lets its heap grow by 40 to 100% between collections, or up to 200% while it allocates fast. A collector lets its heap grow to about 384 MiB between collections, and by at least 40%; setting `GOGC` replaces that.

| In the store | Size | Measured with |
|---|---|---|
| The log of traces, and its history until the next compaction | 0.9 KB for a short trace; about 60 MiB at 5,000 a second | `hoptrace-lab run sustained` |
| A trace that has keys of its own, as while the archive stalls | Up to 3.8 KB | `hoptrace-lab run rewrites --scale 0.5`, with page overhead |
| The evidence of a trace whose packets all take different paths or fragments | About 10 bytes a record; 1.2 MB for 1,000 packets over 64 hops | Simulated switches |

If the archive stalls, the default quota holds over a million finished traces, less the inventory: more than an hour at 220 traces a second.
`hoptrace status` shows the size, and the lab reports CPU and
memory for a workload of your own.

A restarted controller of three with a small store is ready about 0.5 s after its start, and at most 1.6 s in 100 rounds of killing one to three of three under load
(`go test ./internal/cli/daemon -run Crashes -v -crash-rounds 50`, shared 32-core AMD EPYC VM). With a 2 GB store, copying it to an empty disk took up to 22 s while that VM was overloaded.

### Backup and restore (operations.md)

Both use a controller that reaches a quorum, and fail if it then reaches none for 15 s.

A backup holds the traces, the archive, the inventory and the enrolments, but no certificates or tokens. It sends what etcd holds first; only that part fails if etcd has to be
compacted meanwhile, above 65% of its quota or after `--store-history`.

If traces, evidence or the inventory have no intact copy, `hoptrace backup FILE` leaves `FILE` unchanged, saves the rest as `FILE.incomplete-TIME`, prints what it lacks and exits
non-zero. It first waits about a minute for a missing segment. The new file can be restored. Each run makes another, so delete the spare ones, and keep the earlier backup: it may have the only copy.

Each backup has a random ID. The store records the last 65,536, and a restore takes them over from the backup. If `FILE` has data and the new backup may lack some of it, the command leaves `FILE`
unchanged, saves `FILE.new-TIME` and exits non-zero:

| Case | What to do |
|---|---|
| `FILE` is of another cluster, as when a scheduled backup runs after every disk was lost | Restore `FILE`, or move it away |
| The cluster has no record of `FILE`: it was restored from an earlier or an incomplete backup, or rolled back, or `FILE` was written while the store refused writes | The same |
| The store has not recorded the new backup within 10 s, as under etcd's space alarm | Repeat the command once the store accepts writes. `FILE.new-TIME` can be restored |

A backup of 0.2.0 has no ID. If its trace IDs precede the cluster's, and no controller of this release has restored it, the command keeps it as `FILE.old-TIME`, a hard link, and then replaces `FILE`. Delete the link
unless the cluster has been rolled back since that backup. `FILE` may be a symbolic link, but not a pipe or a device.

A restore also takes every trace that the backup lacks from surviving segments: those in the bucket, and in `archive/segments` of any controller. So keep that
directory when you empty a data directory for a restore. It uses the segments of the backup's cluster and of the clusters that were restored from it, and no others. It never replaces a verdict of the backup,
and prints a warning if surviving segments are damaged, or the backup's bucket or one of its controllers is not part of the new cluster. Controllers that `initial-cluster` omits must first be added again; the restore is refused while one waits for that. The restore is refused, with the store unchanged, unless the bucket and every controller answer. If one is permanently lost,
run `hoptrace member remove`, or with an external etcd drop it from `--initial-cluster`; traces that only it had are lost.
The old segments expire with `--retention`.
Other traces that were running at the time of the backup end as `inconclusive` (`store_restored`) and get no further mark grant. Their verdict is unknown: they name no site and
no delivery, and a verdict that the lost cluster reported stands. Other later traces are lost. New traces get tags that the old cluster cannot have used, and IDs that end in a random suffix of this restore. If a restore fails part of the way, the cluster serves nothing until it is run again.
