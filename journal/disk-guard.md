# The disk guard

## Problem

Raft assumes that a member never forgets an entry, a term or a vote. `TestPlainEtcdLosesAcknowledgedWrites` shows what plain etcd 3.7.4
does when one forgets. Three members acknowledge 100 keys. One stops, and the other two acknowledge 100 more. Those two stop, and one of
them returns with an empty or an old disk, together with the lagging member. They elect a leader, and a linearizable read returns
**100 of 200 keys**, with either kind of disk and without any error. Under an unchanged leader the member panics instead
(`tocommit out of range`).

An old disk is a valid disk, and anything stored on it is rolled back with it. Only other members can tell.

## Options

| Option | Why not |
|---|---|
| Rejoin as a new learner at every start | Each restart copies the database, and it needs a quorum, so it cannot follow a power loss of all |
| Compare with the others, and rejoin as a learner only if behind | Under load every restarted member is behind. After a power loss only the newest member passes, and one member is no quorum |
| The same, but start the newest quorum first | Members vote without holding everything, and members with different views must agree on who starts |
| Ask the leader which index it has recorded for the member | etcd exports that only through a process-wide variable, and there may be no leader |
| Start etcd and filter its votes | etcd has no hook in its Raft transport |
| **Copy the missing entries into the write-ahead log before etcd starts** | Chosen |

The rejected ones were reasoned through, not built. The chosen one handles intact, old, empty and unreadable disks and new members with one
rule and no change of membership. If the source's log does not reach back far enough, the database is copied too. Its cost is a dependence on
etcd's file formats, through etcd's own packages; `TestReadLogTailMatchesModel` checks the reader against etcd's writer. Package `embed`
could not be used, because the peer port must answer before etcd starts.

## The rule

Member X is stopped, and may have forgotten anything. With n voters a quorum is q.

**With a leader.** A peer commits an entry after X asked (the barrier). X took no part, so every earlier entry is on a quorum without X. X copies
the log through the barrier, which also covers whatever the leader believes X to hold. A candidate that holds a forgotten vote of X lacks the
barrier, and cannot complete its quorum. The barrier is the deletion of an absent key, because puts are refused at the quota.

**Without a leader.** A quorum that included X has q - 1 others, so any n - q + 1 others include one of them, and the newest log among those holds
everything committed. X adopts it, and starts one term above all of them. Empty disks do not count. The voters are those of the newest log,
because an old disk has an old configuration.

**Votes.** X records a vote for itself in the term that it starts in, so it grants no second vote there.

**An absent leader.** With five members, a paused leader may hold X's forgotten acknowledgement of an entry, resume, get one more, and commit it on
what are really two disks. So if a voter is absent, X first makes each running witness enter a higher term. Stopped witnesses do that when they start.

**An absent candidate.** With five members, a paused candidate may hold X's forgotten vote in a term above every witness's, and later share that term with another leader.
So if a voter is absent, the term is raised by a million instead of one. A candidate gains a term on the witnesses only in an election timeout in which its pre-vote
reaches one and its vote request none; a million of those take over five days. `TestTermPassesThatOfAbsentCandidate` checks the decision; the schedule was not run.

**Forming the cluster.** Two erased members look like a new cluster, so all initial members must answer with empty disks. So must the controllers that [dial them](bugs/grown-cluster-split.md). One of them decides, and lists the
random IDs of the processes that it saw. Only those may join without data. The ID is not stored: an old disk would bring it back. The cluster ID is
random, so a disk of an earlier cluster at the same addresses is recognized, and kept.

**Not covered.** If every holder of an entry returns with an old disk, no copy is left. [Two old disks of five](bugs/two-old-disks-of-five.md) are covered, within [these limits](bugs/four-of-five-never-resume.md).
A virtual machine resumed from a memory snapshot never runs the guard.

## Results

`TestGuardKeepsAcknowledgedWrites` runs the schedule above with five kinds of damage. The two members wait, and all 200 keys are there once the third returns.

`TestAcknowledgedWritesSurviveCrashes` kills random sets of controller processes under a write load, and gives one of them an empty or old disk in two
rounds of three. The four runs below ran at once on a shared 32-core VM, with a snapshot every 10,000 entries. The time is from launch until every controller is ready.

| Seed | Members | Value size | Rounds | Acknowledged keys | Lost | Median | Maximum |
|---|---|---|---|---|---|---|---|
| 11 | 3 | 100 B | 50 | 18,967 | 0 | 0.56 s | 1.6 s |
| 12 | 3 | 100 B | 50 | 18,843 | 0 | 0.50 s | 1.4 s |
| 13 | 5 | 100 B | 50 | 37,329 | 0 | 0.76 s | 2.6 s |
| 14 | 3 | 50 KB | 50 | 46,309 | 0 | 3.5 s | 22 s |

The last run grew the database past 2 GB while the VM was overloaded. Its worst rounds were full copies, but intact disks took 2 to 9 s too. A restart reads
the log from the last snapshot, so the interval went from 10,000 entries to 1,000. With 9,500 entries of 30 KB, nine restarts of each version,
alternately, took 0.98-1.49 s before and 0.57-0.90 s after. SIGKILL keeps the page cache, so none of this is a real power loss.

## What went wrong

- Removing each condition in turn: one witness fewer fails five tests, and not copying the entries panics. Not spending the vote failed nothing,
  so `TestRestartedMemberCannotVoteTwiceInOneTerm` was added.
- The model test found that entries superseded by a leader's snapshot can end the log, and etcd would load them again. The reader reports such a log as
  incomplete, so the disk is replaced. My first model expected it to be usable.
- Writes never resumed after the quota was exhausted, although the keys had been deleted and compacted. etcd counts freed pages as used until the next
  write, and under the alarm there is none. Under the alarm a member is now defragmented once after each compaction, whatever its counters say.

## Details at 0.4.0

The manual has these in shorter form.

### Failures (operations.md)

| Failure | Effect | What to do |
|---|---|---|
| A collector is killed, paused, cut off or stuck | Another takes over its traces after 0.3 s if its connections close, 1.3 s if it is silent and 5.5 s if its event loop is stuck. One whose reports do not reach its controller changes to another after 5 s. It may pass a trace's deadline by 5 s to fetch its records | Restart it |
| No collector runs (`HoptraceNoCollector`) | Traces are acknowledged, and get their verdict when one starts. A trace whose deadline has passed before it began marking ends as `inconclusive` (`tracer_unavailable`) | Start one |
| Traces have no verdict a minute after their deadline (`HoptraceTracesOverdue`) | Their callers wait | `hoptrace status` shows whether collectors run. If they do, look for refused commits in the controllers' logs, or add collectors |
| A controller refuses commits (`HoptraceCommitsRefused`) | The trace ends `inconclusive`, or is tried again every 30 s | The log names the collector and the cause. Run the same release on collectors and controllers |
| A controller's database differs from the majority's (`HoptraceStoreCorrupt`) | A controller compares its keys with the others at each start, and copies their database if it differs. It also does so when a checksum fails, and the leader compares hashes every minute; the controller then stops itself, and is repaired at its next start. One flipped bit is corrected at the start even in a cluster of one | Check its disk and memory. If no majority agrees, requests wait until all controllers run |
| The store exceeds its quota and the headroom above it (`HoptraceStoreOutOfSpace`) | Nothing can be written, and collectors are not ready | Raise `--store-quota-bytes`. The alarm is cleared once space has been reclaimed |
| A controller is killed, paused or cut off (`HoptraceNodeDown`) | Clients use another; if it was the leader, writes wait for an election of 0.5 to 1 s | Restart it. Until then, restart no other |
| A majority of controllers is down (`HoptraceNoControllerReady`) | No traces, reads or verdicts; nothing is lost | Start all of them |
| Power loss of all | The cluster resumes when all are back | Vouch if one cannot return |
| A disk is empty, old, corrupt or unreadable | The controller checks its database and log at each start, and repairs them from the others before it votes or answers | Nothing. If etcd still crashes at each start, delete `member` in the data directory |
| A controller stays not ready (`HoptraceNodeNotReady`) | `/readyz`, its log and its API errors say why | See the disk guard |
| A majority of disks is lost | The controllers wait | Start empty ones under the same names and addresses, and vouch for one of them; it copies the surviving disk. Writes that the survivor had not received are lost, apart from archived traces |
| A controller that was down during its removal runs while the cluster is formed anew for a restore | Until the restore has finished, it cannot be told from an added controller with the only data. While it runs, the others refuse API requests and collectors, or do not form the cluster. Their `/readyz` names it | Stop the controller that is named, and empty its data directory. Restart the others if they stay not ready. Do not vouch: that adopts its old disk |
| A disk is nearly full | See full disks. If something else fills it completely, that controller exits, and systemd restarts it | Free space |
| A disk is slow (`HoptraceStoreDiskSlow`, `HoptraceFrequentElections`) | A leader whose writes take over 50 ms, and four times as long as a majority's, is replaced within 5 s. Requests to that controller stay slow | Replace the disk |
| A collector gets under 15% of a core | It is not ready, and the others take its traces within 5 s unless they are slow too. `hoptrace status` says so | Give it CPU time; it returns after about 10 s |
| A controller loses its large packets, as behind an MTU black hole | It is not ready. If it is the leader, it is replaced within 5 s | Repair the path |
| The store nears its quota (`HoptraceStoreNearQuota`) | The archive has stalled, or running traces and the inventory fill it. New traces are refused at 85%. Above that, late records and large verdicts wait for space | Repair the archive, or raise `--store-quota-bytes` |
| Traces are refused (`HoptraceTracesRefused`) | Callers get `resource_exhausted` and a retry delay | The message names the limit; raise it or add collectors. If submissions are waiting for the store, the controllers are at their knee or their disks are slow |
| Many verdicts are inconclusive (`HoptraceManyInconclusiveVerdicts`) | | `hoptrace list --outcome inconclusive`; verdicts gives the next step for each reason |
| A certificate expires (`HoptraceCertificateExpiresSoon`) | New connections of that node fail | Renew it |
| A wall clock steps, or is wrong at a start | No verdict becomes wrong. No trace expires early. A collector's clock, or that of one controller of three, moves no deadline. If a majority is wrong, deadlines move by the error only for the traces that run while a controller starts. Certificates are valid from 24 hours before they were issued | Fix the clock |

### The disk guard (operations.md)

Plain etcd loses acknowledged writes when a member returns with an empty or old disk and votes. A controller cannot tell an old disk
from an intact one, so at every start it first copies what it lacks, log entries or the whole database, from one of:

- any member that commits a new entry without it, when there is a leader;
- otherwise, the member with the newest log among **both others of three, or three others of five**, which must have data.

Four of five wait for the fifth unless three of them run, because disks that were rolled back together equal those after a power loss.

A controller whose disk names no other voter listens for 2 s. If its `initial-cluster` names another controller, or one calls it as a member of its cluster, it waits until that one answers.
A controller that knows of its removal records it in `member/removed`. Its disk is not adopted by controllers with empty disks, and does not stop a new cluster.

The price: with one of three controllers down, a second one that restarts waits, and the cluster is unavailable until the first
returns. Five controllers stay available in that case; once they have all stopped, they need all five. Remove a controller that will stay down, while the other two run.

The guard needs one current disk among those that acknowledged a write: never roll back a majority together, and never resume a controller from a memory snapshot.
Files that it replaces are kept in `member.replaced` in the data directory, and can be deleted.
