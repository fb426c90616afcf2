# Where the time goes

## Method

`hoptrace-lab prepare` and `run --attach` on 27 VMs of 8 AMD EPYC cores: one for each of 3 controllers, up to 6 collectors and the clients, and 17 for the switches. The round trip is 2 ms, and 5 ms between
the three zones where a table says so. The VMs' network is a user-space tunnel with an MTU of 60,000. Their hosts took up to 3 cores of a VM, and processors differ by up to a factor of 2. Each figure is from one run.

Phases are the report's `phases`. Machines were sampled every 2 s from `/proc`, and profiled for 20 s. The lab's two reads of `/metrics` a second are about 4% of the nodes' CPU time.

## `peak` at f90c8cfe, seed 5101

68,200 traces, 40,600 switches, every gate zero, one miss.

| seconds | p50 | p90 | p99 | last | mean of the slowest 1% | waits for |
|---|---|---|---|---|---|---|
| Acknowledgement | 0.028 | 0.054 | 0.166 | 0.73 | 0.04 | The log's next batch, and its fsync |
| Arming | 1.63 | 3.04 | 5.16 | 14.0 | 4.54 | The first hop's rule: injected, p50 1.5 s and p99 5 s |
| Marking | 8.16 | 29.9 | 30.0 | 30.2 | 29.8 | The tenant's packets: 300 at 10 a second |
| Proof | 0.93 | 5.26 | 6.81 | 14.1 | 2.34 | Records (injected, p99 2 s), and the transit bound of 5 s for a silent link |
| **Wait** | **15.1** | **33.2** | **35.5** | **47.5** | **36.7** | |
| The limit | 33.5 | 35.4 | 38.1 | 53.3 | 36.5 | |

**The limit** of the wait is the reference tracer: the injected delays and the sample, with no computing. It always takes the whole sample and arms every hop, so the product is often faster. The slowest 1% are 0.43 s above their own limit.
**They are last** because they need the whole sample (44 of the slowest 60 are healthy) and drew a slow first hop. The tail from p90 to the last is 14 s, and is the tail of the arming delay. No node is the cause.

| from 40 to 220 s, cores of 8 | computing | in the kernel, mostly sending | tunnel | runnable, without a core | waiting for the disk | idle or taken by the host | MB/s in, out |
|---|---|---|---|---|---|---|---|
| Each controller | 0.50 to 0.72 | 0.14 to 0.16 | 0.11 to 0.14 | 0.01 to 0.03 | 0.08 to 0.14 | about 7 | 1.6 to 3.5, 1.3 to 4.7 |
| Each collector | 0.69 to 0.84 | 0.10 to 0.17 | 0.28 to 0.32 | 0.02 to 0.07 | 0 | about 6 | 4.1, 1.5 |
| Each machine of switches | 0.41 to 0.66 | 0.21 to 0.35 | 0.34 to 0.52 | 0.02 to 0.22 | 0 | 5.5 to 7.7 | 8 to 22 each way |

The machines mostly wait for the tenants' packets, so the wait of `peak` cannot be won by speed. Its cost can: 16.1 ms of CPU time a trace, 8.8 in collectors and 7.2 in controllers, against a calculated limit of 3.4.

## `zone-loss` at f90c8cfe, seed 5102, 5 ms between zones

The leader's machine and those of two collectors were cut off and lost power. **The system collapsed while every machine had idle cores.** The run was not scored, because its judge needed more than 32 GB.

| | 25 to 45 s | 50 to 90 s | 120 to 160 s |
|---|---|---|---|
| Verdicts a second, about | 400 | 300 | 600 |
| Cores of each of 4 collectors | 3.2 to 3.6 | 2.9 to 3.1 | 0.9 to 2.9 |
| Cores of each of 2 controllers | 3.0 to 4.4 | 3.3 to 4.4 | 2.9 to 3.2 |

At 65 s a collector ran 11,000 traces, had 10,600 queued, and gave about 40 verdicts a second. Some 60% of the traces need a dead switch and can only wait for its 60th second, but they took the same slots, advances, dials and memory as the others.
Garbage collection was 27% of a collector and 22% of a controller. Resolving a request was another 20% of a controller: it decompresses about four buckets of the inventory, and parsed each switch's and address's bucket record by record.
5,000 traces were still running 15 s after the last submission, and the last ended 250 s after it.

## `peak-outage` at f90c8cfe, seed 5103, 5 ms between zones

All controllers and collectors lost power for 60 s. Every gate was zero, 99.2% were conclusive, and the wait p99 was 114 s against a limit of 98 s.
After the return, 19,000 traces marked at once, and the busiest router got 39,000 marks a second, because interactive traces have no budget. The guests then lagged by up to 5.7 s and skipped 29% of their packets.
Most of the 520 misses are links at that time; whether the lab's delays caused them was not separated.

## `zone-loss` after the changes

[zone-loss.md](zone-loss.md), [start-limit.md](start-limit.md) and [collector-cpu.md](collector-cpu.md) have the changes. Each run had other VMs, so the rows do not compare well.

| commit | verdicts a second in the flood | garbage collection in a collector | what happened |
|---|---|---|---|
| f90c8cfe | about 300 | 27% | Above |
| 3e0e0c38 | about 1,100, later 400 | 49% | The attribution of compact marks made half of all allocations. One collector kept a queue of 11,000 while three were idle. Not scored: the checker gave each of 103,000 refused traces the hops of tag 0 |
| 02af7980 | | | Void: the host took 5 of the 8 cores of the clients' VM |
| 73cea6b4, seed 5107 | 471 | 29% | Scored, below. The hosts took up to 4 cores of a collector's VM and 5 of a switches', and the guests lagged by up to 21 s |

| seconds, at 73cea6b4 | p50 | p90 | p99 | last | mean of the slowest 1% |
|---|---|---|---|---|---|
| Acknowledgement | 0.15 | 0.97 | 3.9 | 16.5 | 0.5 |
| Arming, with the collectors' queue | 6.3 | 53.7 | 95.3 | 135 | 3.5 |
| Marking | 8.5 | 23.6 | 48.9 | 271 | 20.8 |
| Proof | 7.2 | 96.9 | 241 | 287 | 241 |
| **Wait** | **36.9** | **126** | **260** | **299** | **266** |
| The limit | 11.6 | 21.0 | 47.8 | 73.7 | 13.4 |

That is 3 times the limit at the median and 5 times at p99. From 30 to 80 s a collector computed on 1.5 to 3.8 cores, spent 0.5 in the kernel and had about one more runnable; a controller computed on 2.7. Disks took 0.1.
Up to p90 the traces wait for CPU time: 29 ms for each verdict, where 16 cores at 1,000 a second allow 16. **The last ones** were marked in time and then stayed in their proof until near the deadline. [late-advances.md](late-advances.md) has the cause.

It met 5 of 17 measured targets: no engineer refused, the zone's notice and rows, the switches' budget, and memory. One of 120,754 verdicts had an untrue `hop_unreachable`; 49f274be changes its likely cause, and was not run here.
The run without automation was not made.

## `incident` and `backlog` at 32fb8991

23 VMs, without added delay. One fixed collector lost power in each, and in `incident` the leader too. Every gate was zero.

| seconds, p50; p90; p99; last | `incident`, seed 5108 | `backlog`, seed 5104 |
|---|---|---|
| Acknowledgement | 0.04; 0.08; 0.24; 0.9 | 0.03; 0.05; 0.18; 0.6 |
| Arming | 1.7; 3.2; 5.3; 18.3 | 1.7; 3.2; 5.3; 14.0 |
| Marking | 8.7; 29.9; 30.2; 49.4 | 12.2; 29.9; 30.9; 47.2 |
| Proof | 3.4; 6.1; 7.9; 22.3 | 1.3; 6.9; 32.7; 43.3 |
| **Wait** | **16.1; 32.0; 35.7; 54.5** | **21.2; 37.0; 60.9; 75.7** |
| The limit | 32.7; 35.1; 38.0; 55.5 | 33.8; 44.5; 63.8; 70.9 |

`incident` no longer queues: each collector computed on 1.6 to 2.2 cores and each controller on 0.8 to 1.0. Of its 220 listed misses, 74 are `mark_unverified` at router-1, probably on the VM that lost 5 cores to its host,
77 `hop_stalled`, and 36 `hop_restarted`. The last traces of `backlog` wait for the held records, as the limit does; its 178 misses were all submitted before the drain ended.

A second `peak`, at 32fb8991, was stopped by mistake while it was being judged.

## On one machine, before the release

32 vCPUs; [release-0.4-runs.md](release-0.4-runs.md) has the runs.

| seconds, p50; p90; p99; last | `peak`, 011b6c6c, seed 640401 | `peak-defaults`, 2ff525e2, seed 640103 | `incident`, 5dd133f7, seed 640301 | `zone-loss --scale 0.406`, 5dd133f7, seed 640302 |
|---|---|---|---|---|
| Acknowledgement | 0.02; 0.03; 0.04; 0.16 | 0.02; 0.03; 0.04; 0.17 | 0.02; 0.04; 0.08; 0.93 | 0.03; 0.14; 0.74; 3.5 |
| Arming, with the collectors' queue | 1.6; 3.0; 5.1; 12.0 | 1.6; 2.9; 5.1; 11.1 | 1.7; 3.1; 5.3; 18.6 | 4.0; 23.4; 26.3; 31.9 |
| Marking | 8.1; 29.9; 29.9; 30.0 | 5.9; 7.5; 9.4; 14.6 | 8.6; 29.9; 30.0; 37.3 | 6.1; 9.9; 16.2; 36.8 |
| Proof | 0.9; 5.2; 6.8; 14.8 | 0.8; 4.4; 6.4; 12.9 | 2.5; 6.0; 7.7; 18.9 | 2.8; 7.0; 10.0; 64.5 |
| **Wait** | **15.0; 33.2; 35.6; 47.2** | **8.9; 11.5; 16.0; 24.0** | **15.8; 31.9; 34.6; 47.9** | **16.0; 34.5; 40.3; 89.3** |
| The limit | 33.5; 35.4; 38.1; 57.3 | 9.6; 13.6; 16.2; 28.1 | 32.7; 35.1; 37.8; 55.0 | 9.4; 11.3; 14.1; 43.7 |

Only `zone-loss` is above its limit. Its slowest 1% spend 25 of their 42 s before their first mark.

## After the first fixes of 0.4.0's bugs, at 101ad173

One run each on an AMD EPYC VM with 32 vCPUs, beside light other work. `peak` and `peak-vxlan` are cut to 60 s of arrivals, with seed 71004. `zone-loss --scale 0.406` has seed 71002. Every gate was zero.
CPU time is from `/proc`, every 5 s, and each node was profiled for 20 s.

| seconds, p50; p90; p99; last | `peak` | `peak-vxlan` | `zone-loss` | its slowest 1%, mean |
|---|---|---|---|---|
| Acknowledgement | 0.02; 0.03; 0.04; 0.15 | 0.02; 0.03; 0.12; 0.38 | 0.05; 0.30; 1.05; 3.5 | 0.3 |
| Arming, with the collectors' queue | 1.6; 3.0; 5.1; 15.6 | 1.6; 3.1; 5.2; 13.8 | 3.5; 23.2; 29.0; 36.0 | 27.0 |
| Marking | 8.1; 29.9; 29.9; 30.0 | 8.3; 30.0; 31.0; 31.5 | 6.8; **49.1; 61.3**; 70.8 | 60.0 |
| Proof | 0.9; 5.2; 6.8; 11.9 | 1.0; 5.2; 6.8; 16.4 | 2.5; 7.2; 13.8; 37.8 | 3.4 |
| **Wait** | **15.0; 33.1; 35.4; 43.9** | **15.4; 33.6; 36.1; 45.9** | **19.4; 61.2; 88.6; 99.4** | **90.7** |
| The limit | 33.5; 35.5; 38.3; 47.9 | 33.6; 35.5; 38.1; 48.2 | 9.4; 11.3; 14.0; 23.1 | 10.3 |
| Conclusive | 100% | 100% | 94.6%; engineers 90.0% | |
| CPU time of the nodes for a trace; its floor | 15.0 ms; 3.4 | 16.2 ms; 3.4 | 13.3 ms | |
| CPU time of the switches for a datagram | 48 µs | 57 µs | 31 µs, with trunks | |

| cores at full load: computing; in the kernel; runnable without a core | `peak` | `peak-vxlan` | `zone-loss`, in the flood |
|---|---|---|---|
| Collectors | 1.9; 0.4; 0.7 | 2.4; 0.5; 0.7 | 4.6; 0.7; **15** |
| Controllers | 1.8; 0.5; 1.5 | 1.6; 0.4; 1.4 | 2.7; 0.5; 4.3 |
| Stand-in switches with their agents | 9.2; 5.2; 4 | 12.0; 5.4; 5 | 12.1; 5.5; **42** |

Waiting for the disk took under 0.1 cores in all three.

**`zone-loss` is at 6 times its limit, and twice as slow as 0.4.0.** It refused 18,541 traces, 9,083 of them of small tenants, and gave 431 verdicts a second for 1,218 offered.

- **The collectors wait for a core.** Their low CPU use is not idleness: the machine is full, and the switches take 18 of its cores. Of those the agents' own code has a quarter, the stand-ins and the ledger over half, and Go's runtime a ninth.
- **The last traces were slowed.** On the full machine the switches fall behind, and [divide the rates of marks](overloaded-switches.md). A sample of 6 s then takes up to its window of 60 s, while its flow keeps sending: 1,000 datagrams for each trace.
  That fills the machine further, and each collector ran over 4,000 traces with 2,500 queued.

## After the work on speed, at faa46364

`zone-loss --scale 0.406` on an otherwise idle VM with 32 vCPUs. The two commits alternated on seeds 71002, 71003 and 71004, and every gate was zero. faa46364 still had [the wait after a boot](bugs/boot-wait-clears-early-outage.md), which was then undone.

| | 101ad173 | faa46364 | goal |
|---|---|---|---|
| Core seconds for which the vCPUs waited for their host | 37, 14, 95 | 13, **224**, **86** | |
| Conclusive of live, % | 97.2, 95.6, 96.0 | 99.6, 99.6, 99.5 | 99 |
| Wait p99, with a miss as infinite, s | infinite in each | 27.1, **42.5**, **42.7** | 28 |
| p99 of all waits, s | 87, 89, 94 | 26.5, 42.0, 41.9 | |
| Refused | 12,153, 11,895, 26,259 | 3,397, **13,226**, **17,919** | 9,991 |
| Of small tenants | 3,805, 4,613, 15,815 | 0, **5,076**, **9,073** | 0 |
| Verdicts a second in the flood | 532, 497, 379 | 831, 653, 583 | 406 |
| Engineers: conclusive, % | 92.3, 94.7, 92.3 | **98.2**, 99.6, **96.8** | 99 |
| Engineers: wait p99, s | infinite in each | **infinite, 70, infinite** | 25 |
| Wait p99 through a dead switch, s | 40, 49, 46 | **20.4, 32.9, 30.0** | 20 |
| CPU time of the switches, s | 2,457, 2,626, 2,777 | 2,051, 2,252, 2,307 | |

| seconds, p50; p90; p99; last; mean of the slowest 1% | seed 71002 | seed 71004 |
|---|---|---|
| Acknowledgement | 0.03; 0.07; 0.33; 3.6; 0.05 | 0.03; 0.10; 0.64; 3.5; 0.07 |
| Arming, with the collectors' queue | 3.1; 12.7; 15.2; 23.1; 14.0 | 3.9; 25.5; 30.8; 38.9; 29.8 |
| Marking | 5.9; 7.6; 9.8; 17.9; 6.9 | 6.0; 9.1; 15.1; 23.7; 6.6 |
| Proof | 1.9; 6.0; 7.9; 62.8; 6.9 | 2.2; 6.5; 9.0; 62.2; 6.8 |
| **Wait** | **13.4; 22.2; 26.5; 79.0; 27.9** | **17.1; 35.5; 41.9; 76.3; 43.4** |
| The limit | 9.4; 11.3; 14.0; 26.6; 11.1 | 9.4; 11.3; 14.1; 22.8; 10.6 |

In those two runs the collectors used 6.3 and 5.4 cores, and the controllers 4.2 and 3.2. The time without a core was not sampled again. Marking is back at its 6 s, and the slowest 1% wait in the queue.
The last ones wait 60 s in their proof, which is the time for which a trace waits for a switch that has died.

**The goals for automation hold in one run of three,** the one in which the host took almost nothing. Seed and host varied together, so their shares are not separated. [Separate machines](separate-machines.md#the-questions-for-041) show the next limits.

## What stands in the way

- **The wait** of `peak`, `incident` and `backlog` is at its limit. Only a smaller sample or a higher rate would shorten it.
- **The queue of `zone-loss`** on one machine is that of a full machine, over half of which the stand-ins take ([flood-queue.md](flood-queue.md)). Their profile is flat: the largest parts were sending on trunks, 5.5%, and growing the inboxes, 5.3%.
  The inboxes no longer grow, which was not timed alone. At full size the limit is the budget of the busiest routers, which admission does not know.
- **Engineers** miss their p99 because 1 to 2% of them lose a switch between their first mark and their verdict ([restart-doubt.md](restart-doubt.md)).
- **The nodes' CPU time** is still about twice the goal of 6 ms. [collector-messages.md](collector-messages.md) and [reads-without-rounds.md](reads-without-rounds.md) have the parts; none is over about a quarter.
- **The switches' cost** misses both goals: [compact-visit-cost.md](compact-visit-cost.md) for the Go agent, and [linux-cost.md](linux-cost.md) for Linux.
