# Draining a backlog

## Problem

On separate machines `backlog` had an excess p99 of 7.7 to 8.4 s for affected traces (target 5) and of 1.2 to 1.5 s for the others (target 1). The suspects were
the changes of [collector-cost.md](collector-cost.md): the event loop, the heap goal, admission and write pacing.

## Method

```sh
git apply journal/experiments/trace-times.patch && go build -o . ./cmd/hoptrace ./cmd/hoptrace-lab
sed 's/duration: 220s/duration: 95s/; s/attachment_period: 30s/attachment_period: 15s/; s/start: 60s/start: 40s/' scenarios/backlog.yaml > short.yaml
journal/experiments/drain.py full ./hoptrace-lab ./hoptrace short.yaml --seed 1                  # 3 minutes, 32 cores
sed 's/collector_count: 3/collector_count: 1/' short.yaml > single.yaml
COLLECTOR_CPUS=0-1 taskset -c 2-9 journal/experiments/drain.py third ./hoptrace-lab ./hoptrace single.yaml --scale 0.333 --seed 1
```

The shortened scenario holds as many records as the whole one. Fewer of its traces come long after the release, so its p99 of the others is stricter. At a third of the size,
one collector has the load of each of three at full size. The machine is a 32-core AMD EPYC VM; scaled runs shared it with other work, which changed its speed by about 30%.

## Roofline

For one of three collectors: 8 million records in 3 s, in 63,000 batches of 128 and as many messages at most, and about 2,400 verdicts.

| work | unit cost with a warm cache | CPU time |
|---|---|---|
| Read and decrypt 110 MB | 10 µs a read, estimated | 0.5 s |
| Decode | 40 ns a record (`go test ./internal/collector -bench DecodeBatch`) | 0.3 s |
| Add to the log | 30 ns a record, estimated | 0.25 s |
| Judge once, seal, compress, write twice, release six hops | 0.6 ms a trace, estimated | 1.4 s |

That is 2.5 s of CPU time, which one core does while the records arrive. The store gets 14,000 writes of about 2 KB from all three. The collector took 22 s beyond its steady load.

## Where the excess was

The first run, at a third of the size, had 10.6 s and 2.6 s.

| suspect | measured | |
|---|---|---|
| Admission | A trace with a cap of 300 is admitted at its start. | Wrong guess |
| Store commits and write pacing | From sealing to the client: p50 0.07 s, p99 0.25 s | Wrong guess |
| Records sent again | 19 million received in 20 s, for 7.8 million that waited and 3 million new ones | **The cause** |
| Judging | 18% of the CPU time, mostly of incomplete evidence | A consequence |
| Garbage collection | 31%, for 2.6 GB of allocations in 20 s | A consequence, and the decoder |
| Queueing in the event loop | Traces submitted after the release had 3.4 s | **The cause for the others** |

The tracer asked for a missing batch again after 0.5 s, and the agent then sent everything from there on. The release spreads a hop's batches over up to 3 s, with the oldest last.
A collector with CPU time to spare gains by that, because the copy overtakes the original: at 0.2 of the size on two cores the old code had 1.05 s and 0.36 s. One that falls behind asks again
for what waits in its own sockets, and falls further behind. A healthy trace also got its verdict from its last hop alone, and the records of the others then went through the store as late records.

## Steps

A quarter of the size with the collector on one core, seed 1, one run each. CPU time and records are those of the 20 s after the release; the steady load takes about 8 s of that.

| step | affected p99, s | others, s | million records | CPU time, s | allocated, MB | MiB |
|---|---|---|---|---|---|---|
| 2ddf594 | 11.6 | 3.83 | 15.5 | 18.4 | 2,028 | 541 |
| After a slow reply, wait as long again (at most 4 s) before resending or judging | 7.8 | 2.86 | 9.5 | 16.5 | 1,400 | 542 |
| Batches stay encoded, and their traces advance in time slices after the others | 5.0 | 0.59 | 7.4 | 13.4 | 1,141 | 524 |
| Decode columns into reused memory | 3.4 | 0.55 | 7.2 | 12.5 | 903 | 526 |

The decoder takes 5.1 µs and 496 bytes for a batch of 128 records, against 8.4 µs and 4,368 bytes for `proto.Unmarshal`. The order of a status and a batch of one trace is kept, and
each event carries the time at which it was read, so a wait for a slice widens no clock sample. Beyond 128 MiB of waiting batches the loop stops reading until it has decoded them.

The first run at full size still had 7.0 s and 1.9 s, with the collectors at 2 cores each and the stand-in switches 3.8 s behind. Records came for 8 s, and 2,500 verdicts came at once when the 4 s ended.
Two changes followed, and were measured only together:

- The loop read 256 connections for each slice of 25 ms, so at most about 8,000 a second, and 256 KiB from the busiest one in each turn. It now reads 1,024, and shortens the slice while input is left.
- The wait for the rest of a backlog ends after 10 s.

Waiting costs nothing against the reference tracer, which also waits for every record. In 15,000 simulated schedules the first step left the conclusive share at 91.596%.

**A regression, found in review.** The wait ignored the deadline, so a batch that was really lost from a backlog in the last 10 s cost the verdict. The wait now takes at most a quarter of the
time until the verdict is due, by the deadline or after a cancellation. Otherwise such a loss still costs up to 10 s instead of 0.5 s. A TCP connection neither loses nor reorders batches.

**Not built.** A resend of only the missing range needs a new field in the agent protocol, and still copies what is only late. A higher heap goal has no room: the collectors are at 1.7 GiB of 2.
Grants that overtake verdicts in the store's queue would gain at most the 0.2 s of a commit.

## Results

A third of the size, with the collector on two cores and everything else on eight. Seeds 1 to 3, interleaved, with one lab for both. Every gate was zero.

| collector and controllers | affected p99, s | others, s | collector, MiB | million records in the run | lag of the switches, s |
|---|---|---|---|---|---|
| 2ddf594 | 8.4, 7.3, 6.8 | 2.30, 2.45, 1.70 | 563, 570, 566 | 24.7, 25.0, 25.0 | 2.4, 1.3, 1.0 |
| 6b425fe | 1.6, 2.4, 1.9 | 0.42, 0.46, 0.63 | 544, 575, 547 | 17.5, 17.2, 17.4 | 0.9, 2.0, 1.3 |

Full size on an otherwise idle VM of 32 cores. Each pair has the lab of a08249e, and the pairs ran in this order. *Withheld* is the time for which the VM's processors waited for the host's, summed.
No verdict was wrong or missed. The agents' buffers took 384 to 414 MiB.

| seed | commit | withheld, s | lag of the switches, s | affected p99, s | others, s | collectors, MiB | million records | acknowledgement p99, ms |
|---|---|---|---|---|---|---|---|---|
| 11 | 2ddf594 | 202 | 10.7 | 11.0 | 4.62 | 1,767 | 71.6 | 125 |
| 11 | a08249e | 14 | 5.4 | 4.8 | 0.82 | 1,850 | 51.9 | 139 |
| 12 | 2ddf594 | 308 | 20.0 | 18.9 | 12.3 | 1,908 | 70.9 | 656 |
| 12 | a08249e | 48 | 3.9 | 4.0 | 0.78 | 1,729 | 52.0 | 110 |
| 13 | 2ddf594 | 5 | 2.9 | 5.04 | 1.47 | 1,821 | 71.9 | 81 |
| 13 | a08249e | 340 | 9.3 | **10.1** | **3.65** | 1,757 | 52.0 | 184 |
| 1 | ec49e2c, earlier | 7 | 2.3 | 3.7 | 0.66 | 1,816 | 52.1 | 93 |
| 1 | the same, each collector on two cores of its own | 2 | 2.0 | 2.5 | 0.40 | 1,754 | 52.9 | 68 |

The run of 2ddf594 with seed 12 failed a gate: 236 late records were not attached. The host's load decides more than the commit here, and no pair had the same for both, so the scaled runs are the
cleaner comparison. The stand-in switches need 17 to 19 cores before the release and 25 at it. In the run that missed, the last record of the traces that were marking left its switch 10.2 s after the
reference's verdict at p99, of an excess of 10.8 s. The new code has not run on separate machines, nor with all 220 s of arrivals.

A few traces of each run still have an excess of 37 to 42 s. Their marking ends as the hold begins, so they wait for all of it and the reference does not.

## The whole scenario, and a failure that is not explained

| seed 8311 | CPU time withheld | lag of the switches, s | affected p99, s | others, s | acknowledgement p99, ms | wrong verdicts |
|---|---|---|---|---|---|---|
| 2ddf594 | 16.6% | 11.5 | 21.3 | 10.0 | 1,655 | **64** |
| 3f225f8 | 0.65% | 2.5 | 3.7 | 0.44 | 86 | 0 |

The loads of the host differ too much for a comparison. Only the first three of the 64 findings were kept: an untrue `records_incomplete` at router-1 or router-3, in verdicts that were conclusive.
A guess: the 15 s after a total loss ended while those records had left the switch and had waited over 2 s, the checker's allowance, for the collector. Nothing shows that the new code is free of it.

Six attempts to reproduce it with the shortened scenario had every gate at zero:

| starved | scale | 2ddf594: affected and others' p99, s | 3f225f8 |
|---|---|---|---|
| everything, on 5 cores | 0.25 | 13.4, 7.6 | 13.7, 6.1 |
| the same | 0.32 | 29.5, 18.7 | 26.8, 15.7 |
| three collectors on one core | 0.4 | 11.9, 6.2 | 6.7, 1.1 |

## Cost elsewhere

The three commits up to the decoder against their parent, or 6b425fe against that parent where marked with *.

| scenario | before | after |
|---|---|---|
| `peak` at 0.15 with one collector, side by side, seeds 1, 2 and 3*: excess p99, s | 0.48, 0.28, 0.25 | 0.55, 0.29, 0.27 |
| the same: cores of the collector | 0.26, 0.25, 0.26 | 0.27, 0.26, 0.25 |
| the same: acknowledgement p99, ms; both clusters stalled in the first run | 744, 21, 19 | 717, 20, 21 |
| `late-records`*, seed 5: wait p99 and excess p99, s | 34.6, 6.3 | **37.1, 8.2** |
| `headroom-backlog`* with 440 traces at 60 marks a second, one run: excess p99, s; million records; MiB | 2.6; 35.7; 494 | 1.7; 21.0; 459 |

`late-records` is slower, probably because its slow replies make a trace wait for its other slow hops too. Both runs were 100% conclusive.

## The controllers' memory

It rose from 1.9 to 2.6 GiB at `peak` with `GOGC` 200, for which [controller-cpu.md](controller-cpu.md) measured 1.5 against 2.4 GiB. At the release of a full-size backlog one controller had a live
heap of 154 MB. About half of it is probably etcd's last 5,000 log entries, which etcd keeps for slow followers and which include the inventory import: on the leader of a smaller run those were 49%.
That explains about 460 MB of a peak near 900 MiB each; the rest, and the time of the peak, were not examined. The setting stays, because the controllers have a target for CPU time and none for memory.
Under a backlog the changes above took the controllers from 3.0 to 3.4 GiB down to 2.5 GiB.
