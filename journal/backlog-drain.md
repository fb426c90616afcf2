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
