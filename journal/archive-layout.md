# Where finished traces go

## The problem

ae698d2 kept every trace in etcd. At the required load its quota held 75 to 100 minutes of verdicts, and it deleted the rest early. Each controller grew by
8 KB a trace. Earlier prototypes had measured the options for storage: segments with a Pebble index took 28,000 traces/s at 1,382 B each, PostgreSQL the same
rate at 2,117 B and is a server to run, and SQLite fell to 6,300/s. Replication, expiry and reads during ingest had not been tried. This entry is about those.

## Decisions

The alternatives in this table were rejected by reasoning, not built.

| question | chosen | rejected, and why |
|---|---|---|
| What does the index point to? | A position in a log, which no merge changes | Segment and offset: every merge would rewrite index entries on every controller, and "the index covers the manifest" would be a set, not one number |
| What is a creation conditional on? | "The removed position is within my index" | The manifest's revision: it changes every second, so each creation in flight would fail, and wait while 5,000 traces are indexed. Removal lags listing by a second, so the condition nearly always holds |
| Who archives? | The first live controller that has not failed, from reports in etcd | A lease: nothing needs it, because every step is a compare-and-swap. The etcd leader: an external etcd has none among the controllers |
| When may a file be deleted? | When its name proves that no later manifest can list it: its first position is below the end, or its rewrite number is used | By age: a paused archiver may commit a file of any age |
| Evidence with a shorter retention | A second stream in the same file, dropped by a rewrite | A second file: twice the syncs and requests for a setting that is off by default |
| Checksums | One for each block, in a directory whose checksum is in the name | One for the file: a range read could not be verified, and two copies that are damaged in different blocks could not make a whole one |
| Backup | Records, read by position through whatever segments exist | Copies of files: a merge during a backup of hours deletes them |
| A segment without any copy | After a minute, a gap in the index, an alert and `data_loss` | Waiting for ever: one bad block would stop all submissions until it expires |

The condition on creations has a second use that was not planned. A delayed copy of a creation without an idempotency key used to be stopped by the trace's key. Once
that key is removed, the copy would bring the trace back as running, and it would get a second verdict. Its position is beyond the copy's fence, so it fails.

A restore takes every trace from surviving segments, not only the verdicts of those that the backup has as running: the files are there, and they were acknowledged. It cannot recover a
verdict that was only in the lost etcd.

## What went wrong

**The first run of `retention` refused 9,120 submissions without a fault** (8 MiB quota, on a machine with a load of 100). Two causes. History was compacted only above half of
the quota, and admission counts history. And the old rule defragmented a member whenever its file was over half of the quota with a fifth free, which under churn was
35 times in 6 minutes, moving the leadership each time. etcd reuses free pages, so only a file near the quota needs it. With 40% and 75% the unchanged scenario passed. The
passing runs were on a quiet 8-core VM, so the two changes and the machine were not separated.

**MinIO died in the middle of a run.** `Pdeathsig` fires when the *thread* that started a process ends. The accident was a useful test: finished traces stayed in etcd, new ones
were refused at 85%, all 27,026 acknowledged ones got their verdicts, and `status` showed the error. It also showed that nothing compacted the heartbeats' history during a stall.

**The final reads collapsed to 7 a second** on the overloaded machine. The first guess, a flood of watch progress requests, was wrong. The controller had one processor: it
added more only when it used 80% of those it had, and no thread got that much. It now also adds them when goroutines queue. An archived read was also expensive: blocks of 32 KiB instead of 64,
a pooled buffer and one quorum round instead of two took it from 255 to 56 KB of allocation and, on that noisy machine, from 1.4 to 0.3 ms. The three were not measured apart.

**One goroutine could not keep up with 5,000 traces a second.** It read, packed, stored, listed and then removed 128 traces a transaction, each behind the other writes in etcd's queue: 3,850 a
second, and 310,000 were waiting after six minutes. A run of 35 s had hidden it. Removal now has its own goroutine and grows its transactions when it is behind, and four reads run at once. Without other load that
drains over 10,000 a second. Whether it keeps up for long at 5,000 was **not confirmed**: the runs with 20 million traces were ended before their last line, and their lists slowed down toward the end, as they do when traces wait.
A profile then showed compression as 60% of the appender's own CPU time, so four blocks are now compressed at once. That gain was not measured.

## Compaction sets the acknowledgement's tail

5,000 traces/s through one member on 8 cores, 35 s, one run each:

| compaction | acknowledgement p99 | read p99 | etcd |
|---|---|---|---|
| Every 6 s, keeping 6 s (chosen) | 260 ms | 18 ms | 87 MiB |
| Every second, keeping 6 s | 258 ms | 37 ms | 90 MiB |
| Every 1.5 s, keeping 2 s | 232 ms | 29 ms | 53 MiB |
| None (another VM) | 77 ms | 12 ms | 247 MiB and growing |

Stacks during the stalls show the apply loop waiting for the lock of etcd's key index, which the compaction takes once for each key. Fewer keys for each trace, or etcd's batch
settings for the second phase, are what is left to try.

## Tests

| test | result |
|---|---|
| A crash at each of five steps, which has no effect, takes effect, or takes effect after the restart, with the archiver's disk then lost | Nothing lost, changed or archived twice |
| Three controllers on separate VMs with 1,000 IOPS, 100 traces/s; 16 power losses of all and 31 of one, at random times in 6 minutes | 42,000 traces read again by ID, key and list; all gates zero. The step that each loss hit was not recorded |
| `retention`, `retention-bucket`: 36,000 traces, 8 MiB | All gates zero, no refusal without a fault; 6.6 and 7.5 minutes |
| `sustained` at scale 0.1 for 13 minutes, retention 5 minutes | Memory flat at 2.1 to 2.3 GiB for all nodes, etcd at 21 to 26 MiB. Acknowledgement p99 about 75 ms, but 0.5 to 1.1 s in three of 39 periods, unexplained. Half of a follower's heap is Raft entries |

## Incomplete backups, and the segments of earlier archives

A review by reading found three faults. Each was reproduced by a test before its fix.

**A backup omitted lost traces in silence and replaced the previous file.** The test also found that it omitted lost evidence, and intact traces during a move into a bucket.

| option | outcome |
|---|---|
| Fail the backup | One damaged block would stop all backups for the whole retention |
| A count in the last message | A client that does not know the field still replaces the file |
| End the complete stream with `DATA_LOSS` (chosen) | Any client fails safely. The command keeps the stream under a new name with a time, since an earlier incomplete backup may hold an only copy too |

Waiting for `confirmLoss` alone does not cover a move: it lasts a minute, and an upload can take hours. Reads now try the local copy first and the bucket second; in the other order, an upload between
the two would hide the file. The wait remains for a segment that only another controller has. Evidence that was archived as damaged is not counted, or every backup after a restore would be incomplete.

**A restore ignored a controller that did not answer.** It now lists the files before its first write, so a refusal leaves the store serving. A flag to skip controllers was not needed: removing the member does that.

**Segments from before a restore never expired.** Deleting them right after the restore was rejected: a restore of the wrong backup can be redone only while they exist. They expire by the time in their own directory,
against the earlier of the retention clock and the wall clock. A store that has archived nothing deletes none, because its clock was just taken from a wall clock that may be wrong. Comparing archive IDs
does not work: a failed restore can have a higher ID than the one that succeeds. Left open: their evidence is not removed at `--evidence-retention`, and `hoptrace status` does not count their size.

## Readiness includes the copies

`/readyz` passed once the index was current, and only an alert and the manual kept an operator from replacing the next disk. A test that empties three disks in turn, each until it is ready, lost every segment.

| option | outcome |
|---|---|
| A second endpoint for "safe to replace the next" | Rejected: every rollout tool would have to know of it |
| Not ready while any segment is missing | Rejected: a controller that a write left behind by a second would flap |
| Not ready while a segment is missing that was listed at the start, or at the previous comparison (chosen) | A newer one is on both other disks. A segment that no controller has does not count, or all would be unready for the whole retention |

The price is that a controller with a new disk is out of a load balancer while it fetches, although it could answer. Three more ways to the same loss turned up. One lost block kept the other blocks of its segment from
being copied; they are now copied, with zeros for the lost one. During a move into a bucket, a controller with a new disk took a segment for lost after a minute, and became ready; no loss is now confirmed while
a controller uploads. And `member remove` compared counts of missing segments, which are 0 until the first comparison.

## Faults found by going through the commands

**Restored traces blamed healthy switches.** Those that were running in the backup ended as `hop_unreachable`, "the inventory has no such switch", and made incidents. The load of the switches had failed during the
restore and slept for a second, while the traces were assigned at once. The store now loads the switches before the traces.

**A corrupt page in etcd's database stopped its controller at every start**, until someone emptied the directory. `bolt.Tx.Check` panics in goroutines of its own, so the disk guard walks the buckets itself, and reads
all files of the log. It does not see a changed byte in a page's overflow count or first branch key. A value that changed and still decodes is left to etcd's hash check.

With the index of runs and the log of batches, `retention` and `retention-bucket` passed again, and so did 21,000 traces under 37 real power losses at random times. No index had to be rebuilt after one. Which step
each loss hit was not recorded; `TestNoCrashLosesOrChangesATrace` stops at each. The appender now keeps up with 5,000 traces a second: 754 were waiting after 258 s and 1.28 million traces.

## Details at 0.4.0

The manual has these in shorter form.

### The archive (archive.md)

etcd holds running traces. About two seconds after a trace's attachment has finished, it moves to the archive, where it stays for `--retention` (30 days).
Nothing is removed sooner. Every read works the same for both places.

Give every controller the same values. A trace's age is time that the controllers have measured, so no wrong wall clock shortens the retention. Time in which no controller runs counts only if the archiving controller returns without a reboot. The time between a backup
and its restore does not count. An expired ID is `not_found`, with a message that says so, and its idempotency key is free again.

### Where the traces are (archive.md)

| In `--data-directory` | Content | If it is lost |
|---|---|---|
| `archive/segments` | Immutable files of finished traces, unless they are in a bucket. Every controller has all of them | Fetched from the others |
| `archive/index` | This controller's index | Rebuilt from the segments |

With a bucket, the controllers need to put, get, list and delete objects under the prefix. In a versioned bucket they erase every version of a removed segment, for which they also need `s3:ListBucketVersions`
and `s3:DeleteObjectVersion`; without those, or under an object lock, they log the failure and the data outlasts `--retention`. Give each cluster its own prefix, and let no lifecycle rule expire current objects. A private
certificate authority goes into the system's store or `SSL_CERT_FILE`. The credentials are read at the start. To move an archive into a bucket, stop all controllers and start them with the flags; they
upload their segments, and delete each once all of it is intact in the bucket. Meanwhile they read each other's disks, and one with a new disk is not ready. With an external etcd that needs
`--initial-cluster`, so keep it until the move is done. To move an archive back, use a backup.

The manifest records the bucket. A controller that has another `--archive-url`, or none, answers `unavailable` for the segments that it cannot find, and names the bucket. It stores nothing in a
new bucket that has none of the segments. To change the URL, stop all controllers, copy the objects, and start them with the new one. Keep the old bucket until
`hoptrace status` shows no missing segments, and copy again if it shows some. If the bucket is lost, create an empty one at the same URL, or restore a backup into a new cluster.

### Segments from before a restore (archive.md)

A restore that fails removes its segments. If its controller crashes, the next restore into the same store does, unless the backup had been verified. Otherwise they stay; to free their space, delete the files that are newer than that attempt's start.
A restore writes a new archive, so allow space for two; `hoptrace status` shows the size of the old segments. Each is deleted when `--retention` has passed both for its newest trace and since the cluster first restored or archived
a trace, and its evidence likewise after `--evidence-retention`. To free the space sooner, check the restore and then delete the segments whose names do not start like those of the newest files.

### Segments from before a rollback (archive.md)

After vouching for an old disk, the manifest lacks the later segments, and may list some that have since been merged. A listed segment is rebuilt from the merged file when it is first read.
A file with a trace that the cluster does not have is kept for `--retention`. To get those traces back, take a backup and restore it. New traces do not get their IDs.

### Sizing (archive.md)

A trace of 300 packets over six hops takes about 1.3 KB in a segment, or 1.8 KB with replies, and about 0.2 KB in each index. 220 traces a second for 30 days are about 1 TB
on each controller, or 120 GB with a bucket. The manifest in etcd has an entry for each 64 to 192 MiB. `hoptrace status` shows the size, and the days until each disk is full at
the growth of the last 24 hours, less what expires in the next.

### Failures (archive.md)

| Failure | Effect | What to do |
|---|---|---|
| The controller that archives stops | Another takes over within 5 s | Nothing |
| One disk is lost, old or corrupt (`HoptraceArchiveCopiesMissing` after 15 minutes) | The controller fetches what it lacks, and is not ready until it has it. Meanwhile it serves from the others' copies. Every read verifies checksums, and so does a scan of all copies at each start and every 6 hours, at 16 MiB/s | Nothing |
| An index is lost or corrupt | The controller is not ready, and answers `unavailable` to submissions and to reads of the archive, until it has rebuilt it | Nothing |
| The bucket, or a majority of the controllers, cannot store a segment (`HoptraceArchiveStalled`) | Finished traces stay in etcd. At 85% of its quota new traces are refused, and acknowledged ones finish. While a bucket is down, archived traces cannot be read | `hoptrace status` shows the error |
| A proxy answers for the bucket, or a controller that may have a copy does not answer | Reads are `unavailable`. A copy counts as missing or corrupt only if every controller says so, and the bucket's own listing agrees | Repair the proxy, or start the controller |
| The bucket loses or truncates an object | The archiver compares the bucket's listing with the manifest about once a minute, and reports the segment as lost. Corruption that keeps an object's size is found only by a read, such as a backup's | As in the next row |
| No copy of a block is intact (`HoptraceArchiveSegmentLost`) | Its traces are `data_loss`. Lists leave them out, and say so. A backup is incomplete, and replaces no file | Copy the file that the log names into `archive/segments` or the bucket, from any older copy. It is found within 30 s |
| An index is rebuilt while a block is lost | It waits for a minute, and then does without those traces, so incidents are incomplete too. That controller cannot tell whether an idempotency key is theirs: it answers `unavailable` to a key that it does not know, unless `earlier_attempts` is `none_accepted` | Copy the file back. If no copy exists and no controller has its earlier index, restore an incomplete backup, or submit without keys until the segment expires |
| No copy of a trace's request in etcd is intact | The trace is `data_loss`, and lists say that they are incomplete. Its idempotency key is unknown, with the effect of the previous row | Submit without keys until the trace expires |

`hoptrace member remove` refuses to remove a running controller while another is still fetching segments, or while it is uploading its own. One that lacks segments itself can be removed while another has them all.

### How it works (archive.md)

The archive is a log: each trace gets a **position**, which never changes. A **segment** is a file with a range of positions, in Zstandard blocks of 32 KiB that each have a checksum.
etcd has the **manifest**, which lists the segments, and the **removed position**.

1. Once a second, one controller packs the finished traces into a segment.
2. It stores the segment in the bucket, or waits until a majority of the controllers has synced it.
3. It adds the segment to the manifest, by a compare-and-swap.
4. Every controller adds the traces to its index.
5. A second later, one transaction removes the traces from etcd and raises the removed position. etcd's history is compacted as these add up.

A trace is in etcd unless its position is below the removed one. A controller therefore says "not found" only if its index reaches that position, and a submission is committed only
if that position is still within the index in which its idempotency key was looked up. A crash repeats a step, and two controllers that archive at once only waste work.

Small segments are merged, one that spans too much for a shortened retention is split, and evidence expires by a rewrite of its segment. None of this moves a position, or touches an index. A file is deleted only when no later manifest can list it, and the controller has seen it
leave the manifest or has found each of its traces in the archive, or expired.

An index is a list of **runs**: immutable files with checksummed pages, of which one is added for each segment, and several are merged as they accumulate. A run numbers its traces
in order of ID and has a bitmap or a list of them for each filter value, so any combination of filters is an intersection. For incidents it has its losses sorted by site and by tenant, and their counts.
Runs are read through the page cache, and deleted when all their traces have expired. Traces in etcd are filtered from summaries in memory. A list waits for a quorum round; a read of one archived trace
needs only a quorum in the last 1.4 s.
