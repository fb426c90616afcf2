# Headroom

Where does the cluster stop keeping up, and what does it do then? The machines are those of separate-machines.md, and
the same cautions apply: processors differ by up to a factor of 2, and each figure is from one run. Arming is ahead. A
trace lives about 27 s, so 1,000 traces a second are about 27,000 running and 24,000 marking.

Raising the load found four faults of the product that the reference load had hidden, and three limits of the lab.

## The ramp on 100,000 switches

3 controllers and 8 collectors with 8 cores each, and 7.5 million VMs, whose import took 61 to 69 s.

| commit | switch machines | traces a second | result |
|---|---|---|---|
| 70d4b16 | 56 | 440, 880, 1,320, 2,000 | Collapse at 1,320. Nothing was acknowledged for 60 s, and 54,000 traces were without a verdict 3 minutes after the last submission was due. Stopped, not scored. |
| 36c7972+ | 56 | 880, 1,320, 2,000 | Gates 0; 38,875 marking; 17,662 refused; 23.9 + 9.9 cores. 2,476 misses and an excess of 30 s from 880 on, while guests lagged by 49 s: the lab was the limit. |
| b319973 | 103 | 880, 1,320, 1,760, 4,000 | No wrong verdict, but **`missing_verdict_count` 2**; 33,839 marking; 50,869 refused; guests lagged by 0.25 s. |

The second and third runs had less skew than the reference load: 0.7 and 0.5, then 0.5 and 0.3. The third, by the second half of each step:

| offered, traces/s | accepted | marking | acknowledgement p99 | cores: collectors + controllers |
|---|---|---|---|---|
| 880 | 883 | 19,758 | 0.66 s | 10.4 + 6.0 |
| 1,320 | 1,258 | 28,736 | 1.18 s | 15.4 + 8.8 |
| 1,760 | 1,270 | 32,858 | 1.68 s | 16.9 + 10.0 |

Excess p99 was 1.06 s at 880, and the largest excess of any answered trace was 5.4 s. At the knee the collectors used a
quarter of their cores, and the one goroutine with which etcd applies writes was running 64 to 69% of the time on machines that
were not idle. That goroutine is the likely limit; more needs fewer keys for each trace, or several stores. The second run
accepted about 1,600 a second with the same store code but an unrestricted GOMAXPROCS; the two were not compared alone.

**The collapse.** Each controller had 7 GB and 70,000 goroutines. 38,000 of them were reads waiting for bbolt's
transaction mutex, which applying a write needs too. Once a write took more than 200 ms, the router sent up to ten copies
of it, and clients sent each submission to all three controllers. The admission limit never acted, because it counts
running traces and those had stopped growing. Three changes went in together, so their separate gains are not known:

- at most 64 reads in flight in a process;
- at most 128 submissions waiting for the store on a controller; a further one is refused after 500 ms, with a retry delay;
- a copy of a request waits four times the recent latency of *successful* attempts. A lost leader does not lengthen
  that, because the attempt that succeeds after an election is fast.

Refusing without a read was rejected: a retry of an acknowledged submission must get its trace, not a refusal.

**The two missing verdicts.** The history had two more acknowledged traces than the clients had counted. The client took the
first answer of its parallel attempts, so one controller's refusal could hide another's acknowledgement. A real client
then retries with the same key and gets its trace. The lab's does not retry in these scenarios, so it never read those
two. Their verdicts were not looked up before the cluster was emptied; the cause is inferred from the counts. The client
now waits for its other attempts before it reports overload. The ramp was not run again. A smaller overload was (2b7c66a:
controllers of 2 cores, traces of 30 packets, 300, 1,500 and 300 a second): gates 0, and 26,118 acknowledged traces all got verdicts.

**What was still not clean.** A refusal needs a read, and a slow one makes the client ask the other controllers too. In that
smaller run the cluster accepted only 270 to 440 traces a second while 1,500 were offered, and refusals took up to 5 s. It
recovered within 20 s. A submission with an attempt of unknown outcome counts as a miss ("no verdict"), not as refused:
10,690 there, and 42,353 in the third ramp. A refusal that needs no read would have to be marked as saying nothing about earlier attempts.

## The ramp at 1e6e154

After the changes of overload.md and controller-cpu.md. Seed 277005786; 184 switch processes on 92 machines of 4 cores, 3 controllers with 8 cores and 8 collectors
with 6. The limits on running traces were 62,000, so that they would not hide the knee. The steps are shorter than a trace at first, to save cost. The import took 55 s.

| from | offered, traces/s | accepted | misses | marking | excess p99 | acknowledgement p99 | cores: collectors + controllers |
|---|---|---|---|---|---|---|---|
| 0 s | 880 | 880 | 0 | 6,704 | 0.44 s | 0.08 s | 5.8 + 3.4 |
| 20 s | 1,320 | 1,320 | 0 | 23,100 | 0.75 s | 0.20 s | 10.1 + 5.2 |
| 40 s | 1,760 | 1,663 | 0 | 33,753 | 1.32 s | 0.79 s | 16.0 + 7.2 |
| 60 s | 1,760 | 1,637 | 0 | 38,752 | 2.48 s | 0.81 s | 17.1 + 7.3 |
| 80 s | 2,200 | 1,927 | 2 | 40,713 | 8.73 s | 0.80 s | 18.6 + 8.1 |
| 100 s | 2,200 | 1,797 | 55 | 43,996 | 9.95 s | 1.20 s | 19.2 + 8.7 |
| 120 s, for 10 s | 4,000 | 2,408 | 50 | 48,501 | 5.44 s | 1.09 s | 18.4 + 7.5 |

48,791 traces marked at the peak. 33,844 submissions were refused and none had an unknown outcome; the time of a refusal was not measured. Each of the 208,556 acknowledged
traces got a verdict, and 107 were misses. At 105 s, 49,325 traces were running, so the refusals came from the limit on waiting submissions. etcd's applying goroutine ran 55 to 71% of
the time, on machines that were half idle. A collector had 12,500 open files. Guests lagged by up to 4 s. A recovery at a lower rate was not part of the run.

**`wrong_verdict_count` was 2,** and the other gates were zero. Both verdicts blamed the last link for a packet near the end of the sample. The ledger shows that these packets were
delivered 1.9 s and 2.7 s after they were sent, later than a watermark that had passed the transit bound. Both receivers were on one VM, from whose 4 cores its host took up to 2.2. So
were the switches of all 20 misses that the report lists.

The broken bound is not the whole cause. In each trace, 14 or 16 earlier packets had taken 1.3 to 2.7 s on that link, and their records were handed over with that watermark or before it, which should have
withheld the blame. `findSlowLinks` ignored every arrival that had waited 20 ms or more in the receiver's socket, and on a starved machine probably all had. This is inferred, because the ledger
does not keep that flag. Since 5e169e8 an arrival states a bound on its wait. A unit test covers that; the ramp was not run again. starved-hosts.md reproduces this cause on one machine, and finds others.

## Collectors

Each collector was pinned to one core (`taskset -c 0`), so that the knee is cheap to reach. 10,000 switches, and steps of
40 s. The table gives excess p99 in seconds for the second half of each step.

| collectors | commit | 45 traces/s each | 60 | 75 | 90 | most marking | notes |
|---|---|---|---|---|---|---|---|
| 1 | 7cd636d+ | 0.21 | 0.25 | 0.41 | 0.54 | 2,157 | 0.79 cores at the end; the knee was not reached |
| 2 | 7cd636d+ | | | | | | 676 traces were never driven; stopped, not scored |
| 2 | 1e465b9 | 0.22 | 0.40 | 0.74 | 0.84 | 4,316 | 1.65 cores, on other machines; not saturated, so no test of the fix below |
| 4 | 7cd636d+ | 0.24 | 0.51 | 0.98 | 1.06 | 8,621 | 3.5 cores |
| 8 | 5e59023 | 0.47 | 1.55 | 6.2 | 13.0 | 17,372 | 7.6 cores; 32 refused, 12 of them counted as misses |

Gates were zero in the scored runs. Every collector watches every trace, and the slowest machine sets the p99, so the
knee for each collector falls as collectors are added. The run with 8 is also of an older commit, before reviews were coalesced.

A first series (c9bbcd8; 50 to 125 traces a second each) had too few machines for the switches: guests lagged by 12 to
60 s, so its excess p99 of 15, 35 and 41 s for 1, 2 and 4 collectors says nothing about them. Its gates were zero and
every trace was conclusive. Its run with 8 was stopped before it was scored.

**The 676 traces.** They were one collector's share of 9 s of submissions. That collector was saturated and changed its
store endpoint six times in those seconds. A watch resumed from the revision of its last progress notification. etcd
computes such a notification for the watches that a stream has at that moment, and its client hands it to every watch
that the stream has on arrival (`progressIfSync` and `broadcastResponse`, v3.7.4). A new watch could thus be told of a
revision whose events it had not received, and skipped them if it was replaced before they came. This order is inferred
from the logs and the source, and `TestWatchSkipsNoEventAfterAnotherWatchsProgress` forces it. Each watch now has its own
stream. Ignoring progress was rejected: a quiet watch would then resume minutes back, and etcd scans all revisions since.

## Fleet size

80 s at 220 traces a second, seed 11, 300,000 VMs, on the machines of the peak runs.

| switches | commit | collectors' cores | controllers' cores | collectors' memory | excess p99 |
|---|---|---|---|---|---|
| 999, of which 14 are not hypervisors | 5e59023 | 2.93 | 1.88 | 1,197 MiB | 1.71 s; guests lagged by 1.1 s |
| 10,000, of which 600 are not | c4b68b7 | 2.73 | 2.14 | 1,075 MiB | 0.31 s |
| 100,000, of which 600 are not | b319973 | 2.73 | 2.08 | 1,175 MiB | 0.27 s |

## A backlog of 7 GB

A record takes 9 bytes at a switch, so 7 GB need 800 million. headroom-backlog.yaml gets them from 20,000 traces of
4,500 packets, held for 225 s, with the controllers and collectors of the ramp.

| commit | waiting at the peak | gates | conclusive | excess p50, p99 | collectors' memory |
|---|---|---|---|---|---|
| 5e59023 | 910 million records, 8.5 GB | 0 | 99.98% | 13.7 s, 164 s | 72 GiB |
| 1e465b9 | not scored: the ledger exceeded the 24 GB free on the clients' machine | | | | 41 GiB, the sum of the peaks |

In the first run 71% of the verdicts came within 30 s, and then the store stalled for 2.5 minutes. Many verdicts need
only the first and last hop, so the other hops' records became late records, 40 KB a write and 1.1 GB in all. Each collector
kept 16 such batches in flight, they took seconds and were sent again, and the leader's write-ahead log reached 7.5 GB.
That filled its 8 GiB disk and it exited; the other two finished the run. A process now starts no batch while 512 KiB are in
flight, and late records queue behind verdicts and grants. In the second run all verdicts came within 85 s, and the log
took 3.1 GB for 2.1 GB of data.

Four of that run's five misses were `transit_bound_exceeded`, which the checker found true: the saturated network had
held packets for over a second. One trace ended only after 521 s, with a window of 300 s; its cause was not found.

Collectors pulled a whole backlog at once, at 50 to 85 bytes of resident memory for each record. Nothing paced that then; see collector-cost.md.

## The lab's limits

- A thread of stand-in switches forwards 25,000 to 30,000 packets a second on these machines, and a machine about
  50,000. Hence several processes a machine, a thread for each busy switch, and less skew in the headroom scenarios.
- The ledger of 129,000 traces took 27 GB. A large run is now judged in parts, by tag.
- The clients keep every trace's late records, and the ledger is copied whole: headroom-backlog.yaml needs 32 GB of
  memory and more than 24 GB of disk there.
- The final reads took 2 minutes for 48,400 traces, with 32 readers; there are now 256.
