# Design review

A reading of the store, the embedded member, the controller, the collector, the tracer, the agent, the client, the Open vSwitch adapter and
the tunnel headers, with the source of etcd 3.7.4 at hand. The Geneve, NSH and VXLAN-GPE layouts were compared with the headers of
Open vSwitch and Linux, and the option class with RFC 8300's registry. The RFCs' full texts and most OpenFlow constants were not opened; the
tests with tshark and a real Open vSwitch cover those. No mismatch was found there. All times are from a shared, busy 32-core AMD EPYC VM.

## A full store refused every trace

At 220 traces a second the default quota reached its admission limit within about four hours, and then nothing could be traced until the
30-day retention ended. An on-call tool should rather lose its oldest verdicts.

The difficulty is that a delete frees nothing until etcd has compacted its revision, 10 to 20 minutes later, and at first it adds
tombstones. Three controllers also see the same excess.

| option | result |
|---|---|
| Delete while the size is above a threshold | Not built. The size does not fall for 10 minutes, so everything older than the minimum would go. |
| Compact right after deleting | Not built. It breaks a running backup, which reads one revision. |
| A fixed maximum count of traces | Not built. A trace takes 2.8 to 3.8 KB or more, and the inventory's share varies. |
| Remove a computed number of bytes once, then wait for their compaction | Chosen. |

A removal starts above 60% of the quota and aims at 45%. One controller claims it by a compare-and-swap on a key that each delete
rewrites. The next removal waits until that key's revision is compacted and the size has stopped falling between two checks. The distance
from 60% to the admission limit of 85% must hold what arrives meanwhile: 220 traces/s x 3.8 KB x 23 minutes is 13% of 8 GiB, plus tombstones.

Measured with one controller, a 64 MiB quota, `--store-history 20s` and a steady inflow of 3% of the quota a minute, over 13 minutes:

| removal | size before | traces removed | peak, with tombstones | size after compaction |
|---|---|---|---|---|
| first | 62% | 5,454 | 66% | 35% |
| second | 63% | 5,682 | 67% | 41%, a minute later |

No trace was refused. The removal overshoots its aim, because it counts keys and values and not etcd's partly filled pages. It has not been
run with the full quota or on several controller processes. etcd counts nested puts against its quota, so under a NOSPACE alarm the claim is
refused, and only ordinary retention, which has no puts, frees space.

## The first list of incidents

etcd counts the rest of a range for every page, so paging through one minute of 100,000 losses was quadratic. The minute's count is known,
so it is now read in parts of about 256 keys. `go test ./internal/storage/store -run '^$' -bench FirstIncidentList -benchtime 1x`, 500,000 losses,
alternately: 9.7, 8.4 and 7.7 s before; 1.7, 1.6 and 1.5 s after. The 35 s in [trace-listing.md](trace-listing.md) came from a store that also held a
million traces, and that case was not measured again.

## Collectors and replaced controllers

Members advertised no client address, so a collector knew only its configured endpoints. They now advertise one, and collectors read the
member list every 5 s. clientv3's `AutoSyncInterval` was rejected, because it replaces the configured endpoints, which behind a proxy are the
only usable ones. The lab advertises its proxies; otherwise collectors would route around its partitions.

## Other defects

| defect | change |
|---|---|
| A verdict whose evidence exceeded one etcd request was refused, and written again every second for ever. Found by reading; a long loop with a large cap could produce it. | Evidence over 1 MiB compressed is left out, with a warning. |
| `member remove` of a leader that had just died failed with "leader changed", in 7 of 12 runs of the existing test under load. | The read is repeated. 0 of 18 failed afterwards. |
| A batch cell `5 353` with a no-break space was traced as port 5, and two ports on separate lines as the first. | A port, address or protocol cell with any separator is refused. |
| The table of packages was wrong in several rows, and lacked seven packages. | Corrected. A test reads it and checks every import. |
| Nothing obliged a later release to read today's backups. | `internal/storage/store/testdata/format-1`, with real verdicts. |
| Property tests drew a random seed in CI. | `.ci/run` sets `RAPID_SEED`. |
| `switchhost.MigrateVM` and `inventory.Writer` had no caller but tests. The external port's name was defined three times in the product. | Removed, moved or merged. |

232 altered copies of inventory, batch and scenario files (encodings, separators, title rows, number forms) gave the same result or
an error with its cause.

Wrong guess: merging a link's requests can put a subscription before the release that preceded it. I changed the merge and reverted it: the
agent remembers a release and refuses the subscription in either order.

## The event loop, record files and format 2

A second reading, of the 10,000 lines that added the collector's event loop, record files, the index of traces, overload refusal and revocation.

| check | result |
|---|---|
| File size | The largest file that is not generated has 374 lines. |
| Imports | One way; the test of the package table passes. `timequeue` moved out of the lab when the collector began to use it. |
| Repeated runs of six lines | Only import lists, generated code and two rows of a test table. |
| `deadcode -test ./...` | Nothing. Without `-test`: only the test support packages, `agent/conformance` and `history.Read`. |
| `any` | Only as a type constraint, in `Printf`-style arguments, and where a library's interface requires it. |
| Vocabulary | `makeRoom` became `reserveEntry`, and 25 comments lost an idiom ("for good", "holds up", "spares"). |

Noted and kept:

- `store.follower` has both `load` and `replace`, of which a caller sets one.
- `RunningTraces.CheckTotal` repeats the three-line comparison in `Admit`, so that an overloaded controller refuses before it reads the inventory.
- `internal/collector/loop.go` holds the loop, its timers and its work lists in 207 lines, and `pki/revocation.go` both the list and the connection that checks it.
- The collector and the node both set `GOMAXPROCS`: one raises it for a burst, and the other lowers it.

## Third reading: leaks, repeated logic and file roles

By a model that wrote none of the product.

| finding | change |
|---|---|
| The leak of watch streams was fixed only for remote endpoints. `TestFailedWatchesLeaveNoStream` fails for both clients before that fix, and for the in-process client, which controllers use, after it. | Every watch has its own `Watcher`, which also replaces the metadata that kept streams apart. |
| The router kept its connection to a removed member, and redialled it for ever. | Closed at the next change of endpoint. |
| Revocation was not checked at a collector's listener or on its connections to agents, and `revocation.go` had two jobs. | See [tls-choices.md](tls-choices.md#revocation). The list, the monitor and the listener have a file each. |
| A sleep that a context interrupts was defined three times, and written out about ten times more. | `contexttime.Sleep`. |
| `cli/root.go` also held the exit codes and the session, `cli/printer.go` a flag type, `auth/tokenfile.go` the editing commands, and `daemon/node.go` the HTTP server. | Split. |
| Seven test packages defined the same check of an error, and five the same polling loop. | `testrequire`, in the four that shared them word for word. |
| `call`, `race` and `suspect` in the client named no object, and `inventory` still claimed to write files. | Renamed, and corrected. |

Without generated code and import lists, 66 pairs of passages share six lines or their shape. Six repeat logic: the sleep above, three in the helpers of tests, and two test tables.
The rest are struct tags, constants and the heads of commands. `deadcode -test` finds nothing, every field of the protocol files has a user, and the import table's test passes.

257 altered copies of three batch and two inventory files showed two defects that the earlier 232 had not, because these samples have numbers in their first column:

| form | before | now |
|---|---|---|
| `#N/A` or `#DIV/0!` in a row's first cell | **The row was skipped as a comment**, so a trace or a NIC was missing without a message. In a name's cell it became the name | An error with the line |
| `10.0` as a cap, a port, a protocol or `probe` | Refused, the protocol with a misleading message | Read. `1.000` stays refused, because its point may separate thousands |

Kept: an unknown column is refused, since it may be a misspelled optional one. A name such as `1042.0` is not taken for `1042`. A `rate` of `1.000` is 1.

## Fourth reading: commits, the archive and the proofs

A model that wrote none of this code read `internal/verdict/commit`, `commitservice`, `ownership`, `proof`, `fact`, and `archive` with its replicated store. It looked for lost data, a
second verdict, unbounded memory and false blame. It did not read the archive's index, the segment format, the bucket client, or the store's transactions and `internal/verdict/evidence`, on which
the others rest. The findings come from reading, not from runs.

| finding | where | outcome |
|---|---|---|
| A backup left out traces without an intact copy, and a damaged inventory, with only a line in the controller's log. The command reported success and replaced the earlier file, which might be the only copy. During a move into a bucket it left out intact traces too. | `archive/backup.go`, `daemon/backup.go` | Fixed: an incomplete backup gets a file of its own, and the command fails. |
| A restore skipped the segments of a controller that did not answer. Traces that had finished after the backup vanished, or got `store_restored` as a second verdict. | `archive/objects/replicated.go` | Fixed: the restore fails, and can be run again. |
| A controller is ready once it has its index, while its copies may take hours more. Replacing three disks in turn, each until `/readyz`, loses the archive. | `archive/read.go` | Mitigated by a step in the manual and `HoptraceArchiveCopiesMissing`. Readiness is unchanged, because such a controller serves every request. |
| Segments from before a restore are never garbage. They outlive `--retention`, and the disk holds two archives until an operator deletes one. | `archive/manifest.go` | Open. A second restore may need them, so they could expire only by their own retention time. |
| A stored grant may shrink without proof that its IDs were unused, a verdict's evidence may omit stored grants, and agents take any collector's grants. The controller's checks therefore stop some faulty collectors, but no hostile one, from exceeding a cap. | `commit/grants.go`, `commit/verdict.go` | Partly fixed: the evidence must now have exactly the stored grants. The manual said that a stolen collector cannot exceed a cap, and is corrected. |
| A session queues 64 reports of up to 64 MiB, so the bound is 4 GiB, and a collector may open any number of sessions. | `commitservice/session.go` | Open. It needs a faulty collector, or thousands of traces with very large evidence. |
| A controller that was removed keeps its vote on the cluster's clock until the observer restarts. | `ownership/clock.go` | Open. It matters only if the removed clocks were wrong. |

Suspected, and found sound:

- A second verdict: `decided` is set in the verdict's own compare-and-swap, and no update can clear it.
- Two archivers, or a sweep with an old view: each change is conditional on the manifest's head, and a file is garbage only below that view's end position or rewrite count.
- A slow collector's backlog is at most one entry for each trace.
- A collector cannot commit evidence of format 2 to skip the newer premises: `verdict.Verify` refuses it.
- A gap that hides a `leave` always overlaps the packet's arrival, so it cannot become a silent drop.

## Fifth reading: the log of traces and the index of runs

A model that wrote none of it read `internal/storage/store` with `tracelog`, the archive's index, its archiver, backup and restore, and most of the changes since 0f5683d to commits, access, the tracer, the facts and the
Linux agent. Of `internal/verdict/evidence` and `internal/verdict/proof` it read only most of the new files, and of the lab nothing. It found no way to lose or change a trace.

| finding | evidence | change |
|---|---|---|
| Each checkpoint sorted the tags of all removed traces that still had keys, under the table's lock, to delete 256. An upgrade or a stalled archive leaves a million, and no entry is deleted meanwhile. | 99 to 108 ms a checkpoint with a million tags | The author found it at the same time, and took any 256 tags from the map. Those are not adjacent, so each needs five deletions of its own. They are now in a B-tree: 0.02 to 0.04 ms, and five deletions for 256 adjacent tags. |
| No test on etcd let a copy of a write arrive after a checkpoint had deleted its entry, with two drivers for each trace. | `TestCopiesOfDeletedEntriesChangeNoTrace` passed 25 runs with the race detector, and fails without the comparison of versions. | The test is kept. |
| `verdicts.md` linked to a section that no longer existed. | | A test checks every link and anchor against the contents of the Debian package. |
| The manual gave the former batch interval, response times measured with an older one, and a scenario that had moved. The index of this journal lacked an entry. | | Corrected. The times moved to [controller-cpu](controller-cpu.md#response-times-with-batches-of-50-ms). |
| `proof/coverage.go` had three premises, the estimates of pauses, the sums of flow counts and a rule for provisional packets, in 430 lines. | | Split, without a change of code. |
| `layout.DecompressMessage` had no caller but a test. `store.FormatTraceID` and `ParseTraceID` only forwarded. Two files had one declaration each, and three comments named fields that had been renamed. | `deadcode`, and a script that looks up the identifiers in comments | Removed, merged or corrected. |

Suspected, and found sound:

- A checkpoint that is planned before a removal and lands after it: the removal's entry stays until the keys are gone, and a later checkpoint fails its comparison unless it has seen them.
- A replay against keys that are ahead of the log: every command up to the checkpoint's revision takes its stored outcome.
- A late copy of a creation, after its trace or the holder of its idempotency key was archived: the batch's guard on the removed position fails.
- A restore that races a submission: the trace is then in an entry, has a key, or has changed the manifest, and the restore compares all three.
- The upgrade: layout 2 has the same active values and closed submissions, and its traces hold their idempotency hashes, from which the table is built.
- A merge of runs that meets a corrupt page, an expiry or a reset: it reads zeros, and its result is discarded before the manifest changes.

Open, and from reading alone:

- Above 65% of the quota, compaction ignores pins. A controller that starts then may not finish loading a million traces before their revision is compacted, and retries until the store has shrunk. The others serve meanwhile.
- A controller whose entry is damaged serves nothing until the others delete it. A cluster of one has no others, and needs a restore.
- `Store.UpdateTrace` and `Store.Checkpoint` are called only by tests, of four packages. They need the store's private table.

The packages of under 50 lines stay: `contexttime`, `traceid`, `version`, `draw`, `propertyseed`, `testrequire` and `protocolone` each have two or more users, and `scenarios` embeds its directory.
Without generated code, the 70 longest repeated passages are import lists, struct tags, test tables and fixtures, and ten lines that begin two read handlers.

Four open findings of the fourth reading have been fixed since: readiness waits for the copies, old segments expire, a collector's reports have a budget, and a removed controller loses its vote on the clock.

## Left as it is

- `history.Read` is called only by tests. It stays as the reader of a documented format.
