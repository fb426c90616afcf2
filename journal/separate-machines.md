# Runs on separate machines

One machine cannot show what a power loss, a real partition or a real network does to the promises, and its processes
compete for the same cores. So the fault load and the full-size scenarios were run with `hoptrace-lab prepare` and
`run --attach`, every verdict scored by the checker, with arming ahead.

**Machines.** Virtual machines with AMD EPYC cores and 4 GiB a core, MTU 1500, a round trip of about 2 ms and an fsync
of about 1.2 ms. Their network is a user-space tunnel that takes up to one core of each machine and saturates near
70,000 packets a second each way; its CPU time is not in the figures. Processors differ by up to a factor of 2 between
machines, and speeds between runs. Each row is one run on a fresh seed. "+" marks a commit with the next change
applied on top.

## Faults

failover.yaml's 900 traces on 3 controllers (2 cores each), 3 collectors (1 core), 2 machines of switches and one for
the clients. The lab itself cut the switches off from one collector for 8 s in every run. The leader cannot be named in
a schedule that is written beforehand, so the fixed schedules hit each controller in turn, which must include the leader.

| commit | faults | gates | conclusive | excess p99 | largest | acknowledgement p99 |
|---|---|---|---|---|---|---|
| 7f0f287 | None besides that partition | 0 | 100% | 2.1 s | 3.5 s | 54 ms |
| 0b8e6c9 | Power loss of a collector and of each controller; each controller cut off with a collector; one-way partitions of each controller and of a collector; a collector cut off from the switches; power loss of all controllers and, a second later, all collectors | 0 | 100% | 5.9 s | 8.4 s | 3.9 s |
| 82b11ec, package | Pauses of 8 to 15 s of a collector and of each controller; clock steps of ±2 and ±10 minutes on two collectors, each controller and all controllers at once; each controller's disk at 20 operations a second | 0 | 100% | 0.72 s | 2.2 s | 0.72 s |
| 604c048, package | The leader's disk full for 35 s; a controller's machine destroyed and replaced by an empty one; another controller's power lost and its disk emptied | 0 | 100% | 0.25 s | 3.3 s | 0.43 s |
| b319973 | 21 faults drawn at random: power loss of one controller (3), of all controllers (3) and of one collector (6); one-way partitions from a controller to the collectors (7); pauses of a controller (2) | 0 | 100% | 4.0 s | 6.1 s | 2.9 s |
| a053b10, package; 360 traces on 3 controllers and 2 collectors of 1 core | Power loss of the first leader and a collector for 20 s, of the other collector for 10 s, and of all five for 4 s | 0 | 100% | 5.1 s | 5.5 s | 4.5 s |

A power loss discards the writes that were not synchronized. The fourth run was also to end with a power loss of all,
but its schedule slipped and that came after the last verdict, so it proves only that the cluster came back (in 0.5 s).
With a full disk the controller exited with `no space left on device`, was restarted 23 times, and rejoined by itself
once there was space. The replaced machine copied the database and was ready 0.5 s after its start.

**The manual.** The package runs were set up from docs/operations.md alone: `certs init`, `certs issue`, `token create`,
`dpkg -i`, the two configuration files, `hoptrace status`. No step was wrong. The machines do not run systemd, so a
shell loop stood in for `systemctl enable --now`, with the unit's `ExecStart`, user and restart delay.
`systemd-analyze verify` accepts both units; their sandbox settings were not exercised. The data directory was a link to
the disk on which power loss acts. `packaging/build.sh` failed at first only because README.md did not exist yet.

`hoptrace_ready` makes a quorum read during each scrape, so `/metrics` stalls on a node that is cut off or overloaded.
The lab counts such a period as a fault of that node. That is how it sees partitions that it did not make, and it also
means that a saturated collector enlarges the *affected* group; the tables therefore give the excess of all traces too.

## Full size

40,600 switches on 24 machines, 3 controllers and 3 collectors on a machine each (all 4 cores), and the clients on one
of 8 cores. Every gate was zero and every answerable trace conclusive in each run that has figures.

| scenario | commit | wait p99 | excess p99 | affected p99, maximum | acknowledgement p99 | cores: collectors + controllers | collectors' memory |
|---|---|---|---|---|---|---|---|
| peak | 7f0f287 | 36.1 s | 0.24 s | | 150 ms | 4.12 + 3.27 | 1,683 MiB |
| peak-failover | 70d4b16 | 36.8 s | 2.27 s | 2.72 s, 5.7 s | 102 ms | 3.51 + 2.26 | 2,381 MiB |
| backlog | c0ddd99 | never drained; stopped after 447 s, not scored | | | | | |
| backlog | 59a7b5e+ | 67.4 s | 3.81 s | 5.23 s, 38.8 s | 58 ms | 3.66 + 2.25 | 4,061 MiB |
| hot-gateway | c9bbcd8 | 52.3 s | 18.9 s | | 59 ms | 2.46 + 0.73 | 1,614 MiB |
| hot-gateway | 5e59023 | 51.5 s | 18.0 s | | 61 ms | | |
| hot-gateway | 7cd636d+ | 36.4 s | 1.33 s | | 72 ms | 3.13 + 1.02 | 1,157 MiB |
| backlog | 7cd636d+ | 66.8 s | 2.55 s | 3.63 s, 37.7 s | 62 ms | 3.26 + 2.08 | 3,009 MiB |
| peak | 1e465b9 | 36.1 s | 0.34 s | | 66 ms | 2.88 + 2.28 | 1,121 MiB |
| peak-failover | 1e465b9 | 36.4 s | 0.92 s | 1.34 s, 8.1 s | 133 ms | 2.86 + 2.16 | 1,392 MiB |
| backlog, other machines | 1e465b9 | 67.8 s | 3.81 s | 5.10 s, 38.8 s | 97 ms | 3.02 + 2.32 | 2,397 MiB |
| peak-both-directions, other machines | 2b7c66a | a machine of switches was lost; stopped, not scored | | | | | |
| peak | 1b14ca9 | 36.0 s | 0.26 s | | 73 ms | 2.99 + 2.26 | 1,104 MiB |
| peak-both-directions, 41 other machines of switches | 1b14ca9 | 29.0 s | 6.82 s | | 104 ms | 3.71 + 2.76 | 1,026 MiB |

Importing 3 million VMs took 18 to 29 s, and 39 s once on the other machines, always before the traces. In peak-failover the kills and pauses were signals, sent by
a script on each machine at the scenario's times.

**The first profile** (peak, 7f0f287) had no single large entry. A collector spent 26% advancing tracers, 15% decoding,
21% allocating and collecting, and 10% in TLS handshakes. A controller spent 17% in etcd's transactions, 10% in garbage
collection, and 11% in the HTTP/2 write scheduler, which walks every open stream for each frame. The remedies are in
collector-cost.md and controller-cpu.md.

**The backlog did not drain.** After the release the collectors gave 110 verdicts a second against 220 arrivals, until
the admission limit refused traces. Half of their time went to summarizing a trace again after each late report. The
long run queue then delayed their store requests and heartbeats: each changed its store endpoint about 250 times and
saw up to 24 changes of membership, and each change of owner read the records again. One machine with 32 cores had
hidden this. Now at most half of the processors advance tracers, and a tracer that has to wait advances once for all the
reports that it got meanwhile (`internal/collector/scheduler.go`); the hedge delay of headroom.md came in the same
run. The backlog then drained in about 10 s. With a single processor no tracer ever waits, so nothing is coalesced.

A few traces of each backlog run have an excess of about 38 s, the length of the hold. They were finishing as it began,
so they probably needed one more watermark than the reference did; their evidence was not examined.

**The hot gateway's 18 s were the lab's.** The first guess was a linear search of the gateway's faults. `perf` showed
no such thing, only 11 µs a packet at 63,000 packets a second, on a thread that also ran the guests of 1,700 other
switches; those sent up to 20 s late. A switch that many flows cross now has its own thread. The gateway's socket and
the tunnel still lose packets in this scenario. Those are real losses, and the ledger confirms the verdicts that name them.

## Full size at 1e6e154

The machines of switches now had 3 cores, to save cost; the runs on 37 added 13 of 4 cores for the busiest switches. The switch processes kept their record
files on a tmpfs. Every gate was zero and every trace conclusive in each run that has figures. *Lag* is that of the guests.

| scenario | seed | machines of switches | wait p99 | excess p99 | affected p99, maximum; others | acknowledgement p99 | cores: collectors + controllers | collectors, controllers, agents: MiB | lag |
|---|---|---|---|---|---|---|---|---|---|
| peak | 3788417223 | 24 | 36.3 s | 0.44 s | | 81 ms | 1.68 + 1.91 | 1,397, 3,125, 349 | 0.26 s |
| backlog | | 24 | never started | | | | | | |
| peak-failover, off schedule, with an import | 1220206357 | 24 | 36.4 s | 0.52 s | 1.68 s, 5.5 s; 0.44 s | 127 ms | 1.85 + 2.23 | 1,376, 4,278, 350 | 0.28 s |
| backlog | 1007793582 | 24 | 70.0 s | 7.14 s | 8.37 s, 39.5 s; 1.51 s | 92 ms | 2.00 + 2.14 | 1,883, 3,418, 497 | 7.4 s |
| peak-failover | 1081222613 | 24 | 36.3 s | 1.02 s | 1.43 s, 5.3 s; 0.46 s | 107 ms | 1.95 + 2.02 | 1,396, 3,329, 350 | 0.36 s |
| backlog | 1828747800 | 37 | 68.1 s | 6.55 s | 7.66 s, 39.0 s; 1.20 s | 79 ms | 1.97 + 2.11 | 1,875, 3,407, 492 | 0.33 s |
| hot-gateway | 136948879 | 24 | 37.9 s | 3.75 s | | 232 ms | 1.16 + 0.87 | 1,380, 2,077, 116 | 0.26 s |
| peak-both-directions, 60 s of arrivals | 770695100 | 37 | 23.9 s | 1.98 s | | 67 ms | 2.18 + 2.03 | 1,368, 2,579, 164 | 0.07 s |

The backlog on 24 machines and the scheduled peak-failover overlapped the last ramp of headroom.md, which ran on other VMs. A profile of 10 s was taken during peak,
that backlog and hot-gateway. The timer tracer gave 893 wrong verdicts in peak, and 3,488 and 3,146 in the backlogs.

**The run that never started.** One switch process found its port still held by its predecessor and exited. `run --attach` then waited for it in silence until it was
stopped after 8 minutes; its timeout is 10.

**Failover.** The kills were power losses. In the first run my schedule began late: a collector lost power at 95 s and started again at once, the leader lost power at 100 s
for 20 s, and nothing was paused. The second followed the scenario's times and hit the leader both times. Its two collectors were chosen beforehand and not by load; an earlier sample
had put the three within 0.08 cores of each other.

**The import.** The command line imported 3 million VMs from 393 MB of JSON Lines in 18.2 s, 162 s into the first failover run, when all nodes were back. Acknowledgement p99
was 0.22 s in the two periods of 20 s that it touched, and the controllers used 3.8 cores in the first. Excess did not change. The lab's imports before the traces took 11 to 21 s.

**The backlog misses its targets for excess.** Wrong guess: the lab. Flows last until their verdicts, so a hold doubles the traffic, and on 24 machines the three busiest were at
2.2 of 3 cores with 0.5 more taken by their hosts. On 37 machines the lag was gone, and the affected p99 fell only from 8.4 s to 7.7 s. At 1e465b9 it had been 5.1 s, with 500 MiB more. In the
first run's drain a collector used 1.9 cores: 34% for advancing tracers, 18% for garbage collection, 12% for updates of the store and 11% for receiving. Its machine was at up to
3.4 of 4 cores. Which change of collector-cost.md slowed the drain was not separated.

**The hot gateway misses its target of 2 s.** Full sockets dropped 793,000 of 6.1 million datagrams, against 53,000 in the run of 1.33 s, whose machines had 4 cores. The median wait of a
total loss was 33 s instead of 14 s, and the median excess was 1 s. A machine of 3 cores is probably too small for the gateway, but no run on a larger one was made, so a regression is not excluded.

## A process for each switch

process-per-switch.yaml at 36c7972+: 1,040 switch processes on 5 machines of 2 cores, with a controller and a collector
sharing each of 3 machines of 1 core. 1,200 traces, gates 0, 100% conclusive, excess p99 0.42 s, acknowledgement p99 143 ms.

## The questions for 0.4.0

`zone-loss` at full size needs about 42 cores for its switches, so no machine of 32 can run it. Only separate machines can answer:

1. Do its seven clauses hold with 100,000 switches, a real power loss, and a delay between the zones?
2. Where does the time of `peak` go when no node competes with the stand-ins for a core, and which machines are last?
3. Do `backlog` and `peak-outage` now meet their targets? Their last runs here did not.

## The questions for 0.4.1

In the flood of `zone-loss --scale 0.406`, one machine of 32 cores is full, and the stand-ins take over half of it ([where-the-time-goes.md](where-the-time-goes.md)). Its waits therefore measure the lab as much as the product.
At a quarter of that size and the same load for each core, the wait p99 is now 27.5 s.

1. Does the full `zone-loss` keep a wait p99 of 28 s when the nodes have cores of their own, and what do its slowest traces wait for?
2. Can 50,000 traces mark at once (`headroom`)?

The first needs 3 controllers, 6 collectors, a machine for the clients, and about 45 cores of switches. Machines that are half idle kept up before, and the tunnel of each takes about a core, so the switches get 20 machines of 8.

### `zone-loss` at 857281af, seed 6201

30 VMs of 8 cores, with a round trip of 2 ms. The switches lost power at 20 s. The leader's machine and two collectors' were cut off and lost power at 27 s. Hosts took up to 3 cores of a machine of switches, and the guests lagged by 2.1 s.

| seconds | p50 | p90 | p99 | last | mean of the slowest 1% |
|---|---|---|---|---|---|
| Acknowledgement | 0.04 | 0.54 | 3.8 | 7.6 | 0.5 |
| Arming, with the collectors' queue | 3.3 | 14.0 | 50.3 | 75.5 | 18.5 |
| Marking, with the wait for a switch's budget | 6.4 | **82.5** | **96.9** | 154 | 107.8 |
| Proof | 2.3 | 6.4 | 10.1 | 66.7 | 4.0 |
| **Wait** | **15.9** | **94.3** | **113.9** | **163** | **130.7** |
| The limit | 9.4 | 11.3 | 14.0 | 33.2 | 10.0 |

In the flood, each of 4 collectors computed on 3.8 cores, spent 1.3 in the kernel and had 2.7 idle. The 2 controllers computed on 4.4 and 3.4. Disks took 0.2 cores. Garbage collection was 27% of a collector and 18% of a controller.

**The answer is no.** The cluster gave 1,680 verdicts a second in the flood, against 1,307 with 0.4.0 on other VMs, and 97.8% of live traces were conclusive. The faster collectors then met three new limits:

- **The budget of the busiest routers.** Each collector held up to 5,800 started traces for 80 to 100 s, while the busiest router got 16,274 of its 20,000 marks a second. From 100 to 160 s that backlog made the controllers refuse nearly all automation:
  45,809 traces in all, 22,291 of them of small tenants.
- **Open files.** Held traces keep their connections, and every collector reached its limit of 20,000. It then could not serve its metrics or reload its certificate.
- **A gate failed.** The checker rejected 10 `records_incomplete` and one `hop_stalled`. No site was wrong.

### `headroom` at 3bf0a238, seed 6202

68 VMs with 520 cores. The scenario was cut to 80 s at 3,100 traces a second, with trunks and 104 switch processes, and **without its kills and its final overload**. 5% of the traces were judged. Every gate was zero.

2,522 of the 12,292 judged traces marked at once, which is **about 51,000 of all**, from 20 to 40 s. That did not last: the acknowledgement p99 rose to 6 to 9 s, 23% of the judged submissions were refused or got no answer, and marking fell to about 28,000.
Of the live traces 99.69% were conclusive, with a wait p99 of 67 s against a limit of 42. The cluster gave at least 1,980 verdicts a second, for 16 ms each.

The collectors had half of their cores idle. The 3 controllers were busy on 4.5 to 5.3 cores each, and the clients' one machine on 5.6, so the limit is at the API; which side was not separated. The guests lagged by 5.9 s.
