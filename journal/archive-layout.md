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
