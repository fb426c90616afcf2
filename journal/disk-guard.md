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
