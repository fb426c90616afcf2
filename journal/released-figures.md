# Figures of the first release

These were docs/performance.md and docs/scaling.md at ae698d2. The core, the commit path and the archive have been rewritten since, so no figure here describes
today's code, and the targets are the earlier ones. They are kept for their methods and as the starting point. [full-size-runs.md](full-size-runs.md) has the runs after the rewrite.

## Performance

Figures are of commit 3f225f8 on an otherwise idle 32-core AMD EPYC VM (125 GiB, Linux 6.18, Go 1.26.8), with all nodes and stand-in switches on loopback, unless a section says otherwise.
[scaling.md](#scaling) has the runs on separate machines, which are of earlier commits. [scoring.md](../docs/scoring.md) defines *wait*, *excess* and the reference tracer.
[The journal](baseline.md) has the history.

### Targets

Every gate was zero in every run of this commit. Except for ten runs each of `late-records`, `restarts` and `rewrites`, they had a [weaker attachment check](attachment.md) than today's.

| what | target | result |
|---|---|---|
| `peak` | 99.9% conclusive; wait p99 45 s; excess p99 1 s; acknowledgement p99 100 ms; 4 cores for collectors and controllers; collectors 2 GiB | [Met](#the-reference-load), and by an earlier commit on [separate machines](#the-reference-load) |
| | Total loss in a third of the reference's median wait | Met |
| `peak-failover` | 99.9% conclusive; affected excess p99 5 s, at most 30 s | Met, and by an earlier commit on separate machines |
| `hot-gateway` | 99.9% conclusive; excess p99 2 s | Met on one machine. The last run on separate machines missed it, with an overloaded stand-in gateway. |
| `backlog` | 99.9% conclusive; wait p99 180 s; excess p99 5 s for affected traces and 1 s for the others; collectors 2 GiB; agents' buffers 0.7 GB | Met on one machine. The excess was missed in [one of five shortened runs](backlog-drain.md), in which the host withheld CPU time, and by an earlier commit on separate machines. |
| `headroom` | Report the knee and the cost of a trace; refuse overload cleanly; drain a backlog of 7 GB | [Met by earlier commits](#the-knee) |
| | Gates zero | **Not confirmed.** The last full-size ramp had two wrong verdicts. Their cause is [reproduced and fixed](starved-hosts.md), and the ramp has since run only at a tenth of its size. |
| `smoke` | All answerable traces conclusive, in 60 s on 2 cores | [Met](#fault-scenarios) |
| `late-records`, `rewrites` | 99% conclusive, in 3 minutes | Met |
| `restarts`, `reboots` | The same | Met in 19 of 20 runs when the record file outlives a restart (`restarts`); **one missed** with 98.72%. **Missed** when it does not (`reboots`): [a sample cannot be proven](restarts.md) without the records of its first and last hop. |
| `failover` | 99% conclusive, in 5 minutes | Met |
| tenant traffic | No packet lost; no allocation for an unmarked packet | [Met](#tenant-traffic) |
| | Forwarding rate within 2% | **Missed** narrowly in four of six measurements of untraced flows; rule changes cost 1.4%. **Missed** for traced flows, whose exact count costs a cache miss a packet. |
| | p99 delay within the spread of two runs without tracing | Met for untraced flows. **Missed** by 0.03 to 0.06 ms when every flow is traced. |
| | Hooks 20 ns | Met from tunnels, and for one untraced flow. **Missed** at a port with many flows or a traced one, because of the sampler lookup. |
| inventory | 3 million VMs imported in 30 s while traces run | [Met](#inventory-and-lists) |
| `get`, `list` | 50 ms with a million verdicts | Met |

### The reference load

`peak` has 40,600 switches, 3 million VMs, 3 controllers and 3 collectors. 220 traces arrive each second, and 5,300 to 5,400 mark at once.
Each row is one run of `hoptrace-lab run NAME --seed SEED`, with 48,400 traces, or 5,000 in `hot-gateway`. Every trace was conclusive.

| scenario | seed | wait p99 | excess p99 | acknowledgement p99 | cores: collectors + controllers | MiB: collectors, controllers, agents' buffers |
|---|---|---|---|---|---|---|
| `peak` | 8314 | 36.2 s | 0.33 s | 67 ms | 1.35 + 1.00 | 1,354, 3,470, 342 |
| `peak-failover` | 8312 | 36.2 s | affected 0.81 s, at most 7.3 s | 74 ms | 1.38 + 0.99 | 1,406, 3,572, 343 |
| `hot-gateway` | 8313 | 35.9 s | 0.35 s | 68 ms | 1.03 + 0.46 | 1,225, 2,116, 117 |
| `backlog` | 8311 | 67.5 s | affected 3.7 s, at most 38 s; others 0.44 s | 86 ms | 2.20 + 1.14 | 1,864, 3,320, 485 |

In `backlog` the stand-in switches lagged by up to 2.5 s. Its largest excess is that of traces whose marking ends just as the hold begins.

### Against the baseline

Commit a053b10 differs from 3f225f8 by one condition for an inconclusive reason. To fit three runs of each version, the arrivals of `peak` were cut from 220 s to 120 s (26,400 traces) and the attachment period from 30 s to 15 s. The baseline is 5d74c3f, the first version that ran this load.

```sh
git apply journal/experiments/wait-split.patch && go build -o lab ./cmd/hoptrace-lab     # no patch for the baseline
sed 's/duration: 220s/duration: 120s/; s/attachment_period: 30s/attachment_period: 15s/' scenarios/peak.yaml > short.yaml
journal/experiments/measure.py peak ./lab short.yaml --seed 8301
```

| seeds 8301, 8302, 8303, alternately | a053b10 | baseline (per-trace arming) |
|---|---|---|
| wrong verdicts and misses | 0, 0, 0 | 0, 0, 0 |
| failed gates | none | 1, 3 and 2 cap violations |
| wait p50, s (reference 33.5) | 32.2, 32.2, 32.2 | 33.4, 33.3, 33.4 |
| wait p99, s (reference 38.1-38.2) | 36.1, 36.1, 36.1 | 39.3, 39.6, 39.6 |
| excess p99, s | 0.33, 0.33, 0.33 | 3.4, 3.6, 3.6 |
| wait p50 on total loss, s (reference 33.1) | 9.3, 9.3, 9.3 | 10.6, 10.5, 10.5 |
| acknowledgement p99, ms | 64, 63, 67 | 49, 39, 45 |
| collectors, cores | 1.26, 1.32, 1.32 | 6.76, 6.70, 6.78 |
| controllers, cores | 0.96, 1.05, 1.00 | 3.78, 3.81, 3.80 |
| collectors, MiB | 1,352, 1,342, 1,342 | 1,970, 1,899, 1,947 |
| controllers, MiB | 2,628, 2,644, 2,764 | 1,737, 1,726, 1,763 |
| agents' buffers, MiB | 264, 262, 264 | 452, 447, 450 |
| wrong verdicts of a timer tracer | 480, 487, 468 | 375, 404, 408 |
| the same if hops sent records at once | 0, 1, 0 | not computed |

Each version ran with its own lab. The baseline acknowledges sooner, and its controllers need less memory.

### Where the wait goes

Medians of the three runs, in seconds:

| part | mean | p50 | p99 | lower bound |
|---|---|---|---|---|
| submission to acknowledgement | 0.03 | 0.03 | 0.06 | One commit. The rest is write pacing. |
| then to the first mark | 1.88 | 1.67 | 5.08 | The first hop's injected arming delay: p50 1.5, p99 5 |
| first mark to last | 23.77 | 29.83 | 29.92 | 29.8 for 300 marks at 10 a second. 26% of traces end early. |
| last mark to a readable verdict | 1.05 | 0.89 | 3.24 | The slowest hop's injected record delay (each p50 0.2, p99 2), and 1 to prove silence |

At the median, the tracer adds 0.2 s before the first mark. The median wait is below the reference's because the reference arms every hop.
A trace whose only loss on a link is in its last 4 s [waits up to 4 s more](../docs/verdicts.md#what-counts-as-proof).

### Roofline of one trace

The mean trace of `peak` has about 6 hops and 2,400 records. Measured counts are totals of a run divided by its traces, so they include start-up and the inventory import.

| resource | least, by calculation | measured | distance | baseline |
|---|---|---|---|---|
| time | The reference tracer's wait | The excess above | 1% of the wait at p99 | |
| messages from agents | 12: a status and a batch for each hop | 36 | 3 times | 132 |
| messages to agents | 13: a subscription and a release for each hop, and a grant | 25 | 2 times | 71 |
| wake-ups of collectors | 15 if none is shared: one for each message from an agent and each commit | 20 voluntary context switches | 1.3 times | 217-225 |
| bytes read by collectors | 24 KB at 10 bytes a record | 37 KB, with TLS and the store | 1.5 times | 48 KB |
| TLS handshakes | 0 with connections to the whole fleet | 1.6 | | 1.6 |
| disk writes | 3 commits: the trace, a grant, the verdict | 1.2 log syncs over three members, since commits share them | | 9-10 |
| CPU of collectors | 1 ms: decoding, and their side of the handshakes | 6.0 ms at full load | 6 times | 31 ms |
| CPU of controllers | not calculated | 4.5 ms at full load | | 17 ms |

The wait is near its lower bound and the CPU time is not. The largest parts of [the collectors' cost](collector-cost.md) are writes to agents, dials and judging, at 13 to 17% each.

### Other modes

At 1e6e154, the commands above with 60 s of arrivals and `--scale 0.2`, in three or four clusters side by side on 8 cores each. Ranges are over seeds 8104 to 8106; the default has only the first two.
No run had a miss or a failed gate. The host withheld 12 to 18% of the VM's CPU time during the first two seeds.

| mode | wait p50, s | wait p99, s | excess p99, s | acknowledgement p99, ms | collectors, cores | controllers, cores | messages from agents |
|---|---|---|---|---|---|---|---|
| default | 32.1 | 35.7-36.0 | 0.33-0.37 | 48-113 | 0.49-0.51 | 0.57-0.60 | 39 |
| `--arming per-trace` | 33.5-33.8 | 39.5-39.9 | 3.6-3.7 | 36-125 | 0.52-0.65 | 0.48-0.58 | 80 |
| `peak-both-directions` | 18.6-18.9 | 24.1-24.4 | 1.9-2.4 | 41-109 | 0.61-0.62 | 0.58-0.63 | 59 |

A reply's sampler is installed only after a forward packet has been delivered, which is [a second arming delay](both-directions.md).
[The comparisons](comparisons.md) have the alternatives for flushing, write pacing, connections and encoding.

### Fault scenarios

`hoptrace-lab run NAME --arming MODE` with fresh seeds, half of the runs in each arming mode, on about 3 cores each of a busy machine. Every gate was zero in every run.

| scenario | runs | conclusive, % of answerable | % of all | length, s | wrong verdicts of a timer tracer | the same if hops sent records at once |
|---|---|---|---|---|---|---|
| `late-records` | 20 | 100 | 100 | 83-105 | 185-231 | 17-39 |
| `rewrites` | 20 | 100 | 100 | 66-88 | 8-19 | 0-1 |
| `restarts` | 20 | 98.72-100 | 96.3-99.5 | 79-124 | 15-53 | 9-45 |
| `reboots` | 4 | 96.83-98.18 | 92.3-94.2 | 84-130 | 42-52 | 32-40 |
| `failover` | 4 | 100 | 100 | 201-208 | 21-30 | 0-1 |
| `starved-hosts` | 4 | 85.74-86.03 | 87.5-87.8 | 49-52 | 327-346 | 129-147 |
| `smoke`, on 2 cores, arming ahead | 4 | 100 | 88.2 | 29-30 | | |

`restarts` is the easier fault: the agent's record file outlives the restart, and the reference tracer does not use that file. `reboots` has the same restarts and loses the file.
In `starved-hosts` links exceed the transit bound, and one that also loses packets cannot be named.

### Tenant traffic

```sh
go test ./internal/lab/switchhost -run '^$' -bench Tenant -benchtime 1x      # 3 minutes
```

A pair of stand-in switches has 5,000 traces, of which 170 are replaced each second, and a collector that reads nothing. That puts the first hop of every trace of the fleet on one switch.
For the rate, both switches, their agents and the garbage collector share one saturated CPU, which forwards 96,000 packets a second without traces.
The delay is at 20,000 packets a second, in steps of 0.03 ms. Three runs on 8 cores of a busy machine; no packet was lost or altered.

| traces | change of the rate, % | of the forwarding thread alone, % | p99 delay, ms |
|---|---|---|---|
| none | | | 1.63, 1.47, 1.57 |
| none, a second pair | 0.0, +0.2, -0.3 | -0.1, +0.2, -0.3 | 1.63, 1.47, 1.57 |
| they match no packet | -2.4, -2.1, -1.9 | -1.1, -0.7, -0.5 | 1.63, 1.47, 1.57 |
| the same, and no marks were granted | -2.3, -2.5, -2.0 | -0.8, -0.9, -0.4 | 1.63, 1.47, 1.57 |
| one for every flow; 0.8% of packets are marked | -5.3, -6.4, -6.1 | -4.1, -5.2, -4.8 | 1.70, 1.50, 1.60 |

```sh
go test ./agent ./internal/lab/vswitch -p 1 -run '^$' -bench 'UnmarkedPacket|Hooks' -count 3 -benchmem
```

| both hooks of a switch, with a warm cache; none allocates | ns |
|---|---|
| no rules | 4-6 |
| 5,000 rules, from a tunnel | 5-7 |
| 5,000 rules, from a port, one untraced flow | 17-19 |
| the same, 10,000 untraced flows | 24-28 |
| the same, one traced flow | 27-31 |
| the same, 10,000 flows, of which the busiest 5,000 are traced, with their marks | 36-51 |

These times vary by a factor of up to 2 with the host's load. Between real system calls the cache is cold, and [profiles](tenant-traffic.md) give an estimate of 55 ns for an untraced flow and 290 ns for a traced one.

### Inventory and lists

At 1e6e154, each benchmark had 8 cores and one etcd member. Lists are measured in the store, without the API.

```sh
go test ./internal/controller -run '^$' -bench Fleet/import -benchtime 1x                # three runs
go test ./internal/storage/store -run '^$' -bench StoredVerdicts -benchtime 30x -timeout 30m     # one run
```

| operation | time |
|---|---|
| import of 3 million VMs from CSV, at 170 traces a second | 11.4, 10.2, 10.1 s; acknowledgement p99 meanwhile 109, 59, 59 ms |
| the same from JSON Lines | 12.6, 12.6, 10.8 s; acknowledgement p99 meanwhile 60, 59, 59 ms |
| `get` with a million verdicts | median 0.14 ms, slowest 0.6 ms |
| `list`, 13 combinations of filters | medians 1.2 to 7.9 ms, slowest 9.5 ms |
| incidents over 500,000 losses | median 0.29 s, slowest 2.8 s |
| loading the list index, once after a controller's start | 8.5 s |

## Scaling

Figures from separate machines, with arming ahead and every verdict scored as in [scoring.md](../docs/scoring.md). They are of commit 1e6e154 unless
another is named, and each is from one run. [The fault and full-size runs](separate-machines.md) and
[the headroom runs](headroom.md) list every run with its seed or commit, the failed ones too.

The machines are VMs with AMD EPYC cores and 4 GiB a core, at MTU 1500, with a round trip of about 2 ms.
Their processors differ by up to a factor of 2. Their network is a user-space tunnel, whose CPU time is not counted.

```sh
hoptrace-lab prepare SCENARIO --machines machines.yaml --output-directory prepared
prepared/start-HOST.sh                                     # on each host; see lab.md
hoptrace-lab run SCENARIO --attach prepared                # add --operator-faults for failover and peak-failover
```

### The reference load

3 controllers and 3 collectors on a machine of 4 cores each, and 40,600 switches on 24 or 37 machines of 3 or 4 cores. Every gate was
zero and every trace conclusive. Figures in bold miss their targets.

| scenario | machines of switches | wait p99 | excess p99 | acknowledgement p99 | cores: collectors + controllers | collectors' memory |
|---|---|---|---|---|---|---|
| `peak` | 24 | 36.3 s | 0.44 s | 81 ms | 1.7 + 1.9 | 1.4 GiB |
| `peak-failover` | 24 | 36.3 s | affected 1.4 s, at most 5.3 s | 107 ms | 2.0 + 2.0 | 1.4 GiB |
| `backlog` | 37 | 68.1 s | affected **7.7 s** (target 5), others **1.2 s** (1) | 79 ms | 2.0 + 2.1 | 1.8 GiB |
| `backlog` | 24 | 70.0 s | affected **8.4 s**, others **1.5 s** | 92 ms | 2.0 + 2.1 | 1.8 GiB |
| `hot-gateway` | 24 | 37.9 s | **3.7 s** (target 2) | 232 ms | 1.2 + 0.9 | 1.3 GiB |
| `peak-both-directions`, 60 s of arrivals | 37 | 23.9 s | 2.0 s | 67 ms | 2.2 + 2.0 | 1.3 GiB |

- **`peak`** had 5,373 traces marking at once. The controllers took 3.1 GiB.
- **`peak-failover`** had power losses for its kills.
- **`backlog`** held 24 million records in 0.52 GB at the switches. The stand-in switches lagged by 7.4 s on 24 machines, but only by 0.3 s on 37,
  so the miss was the product's: it asked for a reordered backlog twice. That is [fixed, and measured on one machine only](#the-reference-load).
- **`hot-gateway`** overloaded the stand-in gateway, whose machine had 3 cores, and 13% of all datagrams were lost in full sockets. On one machine the same overload
  [gave 2.0 s](hot-gateway.md), and the same product code 0.36 s without it.
- **`peak-both-directions`** has only 3,200 traces marking at once, because they end sooner.

`hoptrace inventory import` of 3 million VMs (393 MB of JSON Lines) took 18 s under the reference load. Acknowledgement p99 rose to 0.22 s meanwhile.

### The knee

`headroom` with the steps below and a limit of 62,000 running traces: 100,000 switches on 92 machines of 4 cores, 3 controllers with 8 cores each
and 8 collectors with 6. A row is the last 20 s of its step.

| offered, traces/s | step | accepted | marking at once | excess p99 | acknowledgement p99 | cores: collectors + controllers |
|---|---|---|---|---|---|---|
| 880 | 20 s | all | 6,700, still rising | 0.44 s | 81 ms | 5.8 + 3.4 |
| 1,320 | 20 s | all | 23,100, still rising | 0.75 s | 0.20 s | 10.1 + 5.2 |
| 1,760 | 40 s | 1,640 | 38,800 | 2.5 s | 0.81 s | 17.1 + 7.3 |
| 2,200 | 40 s | 1,800 | 44,000 | 10 s | 1.2 s | 19.2 + 8.7 |
| 4,000 | 10 s | 2,400 | 48,500 | 5.4 s | 1.1 s | 18.4 + 7.5 |

**The knee is near 1,650 traces a second, or 39,000 marking at once,** about seven times the reference load, at 15 ms of CPU time a trace. The likely limit is the
one goroutine with which the store applies writes, so more collectors would not move it. The excess includes up to 4 s by which the stand-in switches lagged.

Beyond the knee the accepted rate does not fall. All 33,844 submissions that were not acknowledged got a definite refusal. All 208,556 acknowledged
traces got a verdict, and 99.95% were conclusive. The collectors took 6.5 GiB, and the controllers 13.1 GiB.

**This run failed a gate: 2 verdicts were wrong.** One machine of switches was starved of CPU and received packets 2 to 3 s late, beyond the transit bound. Both
verdicts blamed a link for such packets, although earlier ones had shown that it was slow. The other gates were zero. `starved-hosts` reproduces the cause, and the current code passes it.
The ramp has not been repeated on separate machines. At `--scale 0.1` on 12 cores, which made the switches lag by 2 to 3 s, two runs of 3f225f8 had every gate at zero and no miss.

### Earlier measurements

These have not been repeated. Collectors now use about 40% less CPU time than at these commits.

#### Collectors

Excess p99, with each collector pinned to one core by `taskset -c 0`. The load is that of `headroom` on 10,000 switches.

| collectors | commit | 45 traces/s each | 60 | 75 | 90 | marking at the last step |
|---|---|---|---|---|---|---|
| 1 | 7cd636d | 0.21 s | 0.25 s | 0.41 s | 0.54 s | 2,100 |
| 2 | 1e465b9 | 0.22 s | 0.40 s | 0.74 s | 0.84 s | 4,200 |
| 4 | 7cd636d | 0.24 s | 0.51 s | 0.98 s | 1.06 s | 8,400 |
| 8 | 5e59023 | 0.47 s | 1.55 s | 6.2 s | 13 s | 17,100 |

Plan one core and 300 MiB of collectors for each 45 traces a second, which is 1,000 marking at once, and one spare collector.

#### Fleet size

Cost follows running traces. The same 220 traces a second on the machines of the reference load:

| switches | commit | cores: collectors + controllers | collectors' memory |
|---|---|---|---|
| 10,000 | c4b68b7 | 2.73 + 2.14 | 1,075 MiB |
| 100,000 | b319973 | 2.73 + 2.08 | 1,175 MiB |

`process-per-switch` (36c7972) ran 1,040 switches as a process each on 5 machines of 2 cores: gates zero, excess p99 0.42 s.

#### A backlog of 7 GB

`headroom-backlog`, with 3 controllers and 8 collectors of 8 cores each, holds 910 million records in 8.5 GB at the switches.
At 5e59023 it drained with every gate zero, 99.98% conclusive and an excess p99 of 164 s. At 1e465b9 all verdicts came within 85 s, in a run that
could not be scored. Collectors then read a backlog all at once, and needed 41 GiB together. They now admit large traces from a budget,
which has been [measured only at 42 million records](collector-cost.md).

#### Faults

The 900 traces of `failover` ran four times under real faults (0b8e6c9, 82b11ec, 604c048, b319973): power loss of each node and of all, one-way and two-way partitions, pauses,
clock steps of 10 minutes, a slow disk, a full disk, an emptied disk and a replaced machine. Every gate was zero and every trace
conclusive; the largest excess was 8.4 s. Two of the clusters were installed from the Debian package as in
[operations.md](../docs/operations.md), but started without systemd.

## An earlier comparison with the rewrite

This section is not from ae698d2. It was in docs/performance.md until [the comparison at b836baf](../docs/performance.md#on-one-machine) replaced it, and "today" in it is an earlier commit of the rewrite.
The later comparison has 45 s of arrivals instead of 65 s, so a difference between the two tables may come from the length of the run as well as from the code.
That includes the loss wait p99, which is worse in the later undisturbed runs: 17.5 and 18.1 s, against 15.7 to 15.8 s here. Its cause was not isolated.

`peak` with its arrivals shortened from 220 s to 65 s (20,150 traces), on the full fleet. All nodes and switches share one otherwise idle 32-core AMD EPYC VM. Both versions run under today's lab, agents and checker, in alternation.

```sh
sed 's/duration: 220s/duration: 65s/' scenarios/peak.yaml > short.yaml
hoptrace-lab run short.yaml --seed 9101 --hoptrace-binary PATH/hoptrace
```

| seeds 9101, 9102, 9103 | today | previous release |
|---|---|---|
| wrong verdicts | 0, 0, 0 | 2, 0, 0 |
| misses | 1, 0, 0 | 0, 0, 0 |
| wait p50, s | 12.3, 12.1, 12.2 | 33.2, 32.2, 32.2 |
| wait p99, s | 35.3, 35.2, 35.3 | 41.6, 36.3, 36.2 |
| loss wait p50, s | 10.1, 10.0, 10.0 | 32.4, 31.6, 31.6 |
| loss wait p99, s | 15.8, 15.7, 15.8 | 41.8, 36.2, 36.1 |
| excess p99, s | 0.24, 0.15, 0.15 | 7.48, 0.32, 0.32 |
| acknowledgement p99, ms | 103, 48, 50 | 1,652, 66, 67 |
| CPU time a trace, ms | 14.4, 12.2, 13.9 | 14.6, 11.1, 11.1 |
| collectors, cores | 2.06, 1.66, 1.91 | 2.66, 1.95, 1.97 |
| controllers, cores | 2.23, 1.96, 2.20 | 1.50, 1.27, 1.24 |
| collectors, MiB | 1,389, 1,375, 1,366 | 1,410, 1,376, 1,357 |
| controllers, MiB | 1,834, 1,907, 1,781 | 2,924, 2,669, 2,869 |

The host withheld CPU time during both runs of the first seed, and the stand-in switches lagged by 4.5 s in the previous release's. In the other runs they lagged by under 0.2 s.
A lossy flow has its verdict three times as soon, and the controllers need a third less memory. **A trace costs more CPU time:** 9% and 25% more in the two undisturbed pairs, all of it in the controllers.
