# The cost of tracing to tenant traffic

## Problem

The target is a forwarding rate within 2% of tracing off. Two runs of one program on a shared machine differ by 20%,
so running the variants one after the other shows nothing.

## Method

`go test ./internal/lab/switchhost -run '^$' -bench Tenant -benchtime 8x` runs three processes at the same time, pinned to
one CPU and saturated: two with tracing off and one with 5,000 traces (15,000 rules) on a pair of switches, a collector
that reads nothing, and 170 traces a second starting and ending. Each forwards 5,000 flows over a real socket. The rate
is packets for each second of CPU time. The two processes with tracing off agree to within 1.4%, and usually 0.5%.

## First results

Three runs of each, in alternation, on a 32-core AMD EPYC VM. The rate with tracing off was 70,000 to 87,000 packets/s.

| traffic | forwarding thread | whole process |
|---|---|---|
| belongs to no traced flow (`-trace-other-flows`) | -1.5%, -3.1%, -1.4% | -14%, -15%, -13% |
| all of it belongs to traced flows, 0.3-0.5% marked | -8.1%, -7.5%, -8.2% | -18%, -17%, -21% |

No packet was lost or altered. The whole-process figure charges a fixed cost, the 340 requests a second with their
wake-ups and the garbage collection, to a third of one CPU; it is about 0.04 cores.

In the second row, 5% of the process's samples are in the sampler table's lookup. With 5,000 flows in turn and the kernel's
work in between, the bucket, the node, the entry and the sampler are four dependent loads from cold memory. A benchmark
of the hooks alone keeps them in the cache and does not show this.

At 20,000 packets/s the p99 delay was 3.3 to 4.4 ms with tracing off and 4.0 to 4.7 ms with it on. Other jobs on the
machine set that level: a quieter run gave 0.35 and 0.43 ms off, and 0.70 ms on.

## After the sampler table was flattened

The same runs, on a machine with a load average near 50. The rate with tracing off was 58,000 to 68,000 packets/s.

| traffic | forwarding thread | whole process | p99 delay, off and off | on |
|---|---|---|---|---|
| belongs to no traced flow | -2.2%, -1.7%, -1.2% | -20%, -20%, -19% | 3.5 and 3.6, 2.2 and 2.2, 3.0 and 3.1 ms | 4.0, 2.4, 3.1 ms |
| all of it belongs to traced flows, 0.3-0.4% marked | -4.5%, -4.6%, -5.3% | -21%, -18%, -21% | 2.5 and 2.5, 2.0 and 1.9, 1.9 and 2.0 ms | 3.6, 2.5, 2.3 ms |

The 2% target is met in two runs of three for untraced traffic, and missed when every packet belongs to a traced flow.
The p99 delay with tracing on was above both runs with it off in all six, by 0.1 to 1.1 ms, so that target is missed on
this machine. The second row includes the lab's own event log for the marked packets.

## A benchmark that resolves 2%

    go test ./internal/lab/switchhost -run '^$' -bench Tenant -benchtime 1x

The method above charged the agent's fixed cost to a third of a CPU. Now five saturated processes take turns on one CPU in
slices of 100 ms (`SIGSTOP` and `SIGCONT`), and the rate is packets for each second of the slices. Rules change 170 times in
each such second at both switches of a process, so one CPU carries two agents, their connections and the garbage collector.

| mode | traces |
|---|---|
| `off`, `off2` | None. |
| `armed` | 5,000 that match no packet. |
| `ungranted` | The same, but the collector stalled before it granted marks. |
| `traced` | One for each of the 5,000 flows; about 1% of packets are marked. |

Three things were wrong on the way:

- Flows that started after the arming lay in a fragmented heap, which cost about 1%. They now start first.
- Processes differ for their whole life: `traced` gave -4.4% and -9.3% in two runs whose profiles showed the same share for
  the agent. Each process now takes every mode in turn, and geometric means cancel its speed. `off2` is then within 0.9%.
  `armed` still varies by 1.4 points among runs.
- The switch command set `GOMAXPROCS`, so a process that was pinned to one CPU kept four processors, which spun. It now follows
  the affinity. `GOMAXPROCS=4` gives the earlier behavior, and is in the table.

The benchmark arms ahead, which is the default; `-arm-per-trace` gives the earlier 15,000 rules.

## What the profile showed, and each change by itself

Shares are of the samples of one process (`perf record`). Rates in this section are from single runs without the rotation.

| cause | change | gain |
|---|---|---|
| A request cost about 150 µs: a thread's wake-up, TLS, two system calls and the handler, all from a cold cache. | A connection above 20 reads or writes a second is served once in 50 ms (`agent/coalesce.go`). `SO_RCVLOWAT` keeps the poller asleep meanwhile. | The connections' share fell from 4.8% to 2.5%. |
| Each sampler without a grant polled for packets every 50 ms: 100,000 timers a second. The earlier benchmark had no such case. | A packet pushes its sampler on a lock-free stack, and one timer empties it. | `ungranted`: from -27% to -6%, in a run with `off2` at +1.8%. |
| A packet of a traced flow read a 64 KiB array of tags, a pointer and two lines of its sampler. | Buckets of seven tags (16 KiB), a pointer, and 32 bytes with a 64-bit key. No tombstones, so no rebuilds under rule changes. | The hook's share fell from 4.5% to 3.2% in `traced`, and from 0.95% to 0.6% in `armed`. |
| Each subscription had its own flush timer, and thousands fired together. | One timer for each flush time, and 128 subscriptions in a critical section. | Not measured by itself. |
| The compiler read both ports with one load, which stalls behind a parser's two stores. | The ports go into different words of the hash. | That load had over a quarter of the samples of `Hooks/armed/port`. |

Coalescing delays a request or a reply on a busy connection by up to 50 ms. In `hot-gateway` at `--scale 0.15`, one run each,
the excess p99 was 0.25 s without it and 0.30 s with it.

What failed:

- The first version of the new table was no faster with a warm cache, at about 190 instructions. `As4`, a closure and a mask
  table went; an inlined iterator and a direct read of the address words replaced them.
- Fetching a bucket's pointers in parallel with its tags ([patch](experiments/slot-prefetch.patch)) left the share at 3.2%.
- Not built: hiding a sampler from the table between its marks. It would remove the cost of `traced`'s hook, but a verdict
  states how many packets matched.

## Results

AMD EPYC VM shared with other jobs, load average 25 to 70; 65,000 to 82,000 packets/s without traces. No packet was lost or
altered. The rate for the CPU time of the whole process was within 0.2 points of the rate in every run.

| change of the rate, % | `armed` | `ungranted` | `traced` | `off2` |
|---|---|---|---|---|
| before, three runs | -10.4, -12.2, -9.3 | -47, -50, -47 | -16.2, -18.2, -17.3 | 0.4, 0.2, -0.1 |
| after, three runs | -1.7, -3.1, -2.1 | -1.9, -2.4, -3.9 | -8.0, -8.9, -10.0 | -0.2, -0.1, -0.3 |
| the forwarding thread alone, before | -3.7, -4.5, -2.7 | -6.7, -6.3, -5.5 | -8.0, -9.1, -9.3 | |
| the forwarding thread alone, after | -0.2, -1.5, -0.5 | -0.3, -0.7, -2.1 | -5.5, -6.0, -6.8 | |
| after, `-arm-per-trace` | -2.8 | -4.1 | -9.6 | -0.9 |
| after, `GOMAXPROCS=4` on the one CPU, as before | -4.8 | -5.4 | -11.0 | -1.0 |
| after, `GOGC=25` | -5.1 | -2.5 | -9.4 | 0.0 |

In the three runs after, no collection fell into the 20 s of `armed` or `ungranted`, and 2 to 4 into those of `traced`. With
`GOGC=25` there were 4, 1 and 12. In an earlier profile with one collection, the collector had 0.2% of the samples.

| p99 delay, ms, in alternation | `off`, `off2` | `armed` | `ungranted` | `traced` |
|---|---|---|---|---|
| before | 2.9, 3.6 | 2.8 | 3.3 | 6.7 |
| after | 2.9, 2.8 | 2.4 | 2.6 | 3.3 |
| before | 3.7, 4.2 | 3.9 | 5.5 | 10.5 |
| after | 1.86, 1.82 | 1.82 | 1.86 | 1.95 |
| before | 3.1, 3.0 | 2.9 | 3.5 | 4.2 |
| after | 3.1, 3.2 | 4.0 | 3.5 | 4.4 |

The five processes shared four cores with that noise, so the delays need an idle machine.

The hooks, from 120 runs of 4 ms in alternation. The machine's other load doubles every figure for most of the time, so
the first decile stands for an idle core. Each includes the benchmark's loop, which is 4 to 5 ns.

| ns for both hooks: first decile (median) | before | after |
|---|---|---|
| from a tunnel | 4.9 (8.9) | 5.5 (8.6) |
| from a port, one flow without a trace | 19.7 (29.7) | 15.0 (25.6) |
| from a port, one traced flow | 27.7 (44.8) | 22.7 (36.5) |
| from a port, 10,000 flows without a trace | 35.9 (46.7) | 21.9 (32.9) |
| from a port, 10,000 flows, the busiest 5,000 traced, with their marks | 72.7 (114.6) | 45.2 (70.2) |

Between real system calls the cache is cold, and the shares above are about 55 ns in `armed` and 380 ns in `traced`. Each of
the three dependent loads of `traced` takes about a third of that.

The rate target is met by the forwarding thread in `armed`, and missed by the whole process in four of six runs of `armed` and
`ungranted`, at about -2.5% on average. Of that, 1.2% is the requests of the two agents and 0.45% the hook. It is missed in `traced`.

## The stand-in switches' own cost

A profile of the switches in the reference load at `--scale 0.05` is flat: `sendto` 24%, the scheduler 10%, the agent's records 9%,
`recvmmsg` 7%, the event log 6% and the tables 6%, with 43% in system calls. No change in Go would gain more than a few percent, so none was made.

## Counting in the table's own slots

The machine had a load average of 30 to 240 on hyperthreads that it shares, and no hardware counters. Rates vary by a point between
runs, so each change is judged by its share of the samples (`perf record -e cpu-clock -g` over the rate benchmark, split by mode), by
instructions (`valgrind --tool=cachegrind`, the difference of two iteration counts) or by allocations.

### Roofline

| an unmarked packet from a port | instructions | cold cache lines | time |
|---|---|---|---|
| of an untraced flow: read 13 bytes and the port, multiply, test one word | about 45 | none, if that word's array stays in L2 | 4 ns warm |
| of a traced flow: also compare a key and add 1 to `matched_count` | about 60, one of them locked | 1: the count | about 170 ns cold |

One cold line is 1.3% of the 13 µs that a packet takes here. The first profile had three dependent ones for a traced flow: the bucket
(0.57% of the samples), the pointer (1.19%) and the state (1.31%). Even the 16 KiB of buckets did not stay in the cache, because each of
their lines was used once in 256 packets.

### Each change by itself

| change | gain | cost |
|---|---|---|
| The state lies in the slot that the key selects, behind a Bloom filter of 4 KiB. One compare-and-swap validates the slot's generation, counts the packet and decrements the skip count. An IPv4 key takes two multiplications, not three. | The hook's share fell from 3.6% to 2.0-2.5% in `traced` and from 0.71% to 0.41-0.48% in `armed` (0.66% in one run at 63,000 packets/s). Instructions for both hooks and the loop, which take 55 without rules: 211 to 170 untraced, 270 to 229 traced. | 580 KiB for 5,000 samplers, from 400. The filter passes 5.6% of other flows, which then read a cold slot. |
| `TCP_NOTSENT_LOWAT` of 64 KiB. The kernel had accepted megabytes for a collector that read nothing, so the agent kept encoding batches. | The sender's share in `traced` fell from 1.4% to 0.14-0.29%. | It gains nothing while a collector reads. Its effect on the drain of a backlog was not measured. |
| A sampler keeps its timer unless it needs an earlier one, and a rule's closures do not copy it. | `BenchmarkRuleChange`: 72 to 62 allocations, 5,641 to 4,652 bytes. The receiver's share fell from 1.1% to 0.96%. | |
| A flush group is a slice, not a list. | One allocation less on the forwarding thread for each trace and flush. The share of `scheduleFlush` fell from 0.15% to 0.09%. | |

### What failed

- State in the slots, but still behind buckets of tags ([patch](experiments/tagged-slots.patch), against the parent of the commit that
  added `agent/flowslot.go`). It keeps two dependent loads. It was measured only with a warm cache: 59.5 ns against 59.0 in `Hooks/marking/port`.
- One multiplication for the key. With consecutive port IDs the filter passed 12% of other flows; with two it passes 5.6%.
- A separate path for a packet whose first slot decides ([patch](experiments/first-slot-fast-path.patch)): 7 to 12 instructions less, but
  `Hooks/marking/port` went from 57 to 68 ns, because the flows that probe a second slot hash twice.
- Copying the deferred calls to the stack in `Agent.unlock` saved 7 allocations for each rule change. Its frame grew by 128 bytes, so each
  goroutine that confirms a rule outgrew its first stack: `copystack` rose from 0.045% to 0.13-0.18%. The warm benchmark had shown only the gain.
- A coalescing interval of 100 ms: the two connections' share fell only from 1.36% to 1.28%.
- A wrong guess: the benchmark's pauses refill the wake-up limiter, so that most messages are served singly. Hysteresis
  ([patch](experiments/coalescing-hysteresis.patch)) only took the reads of 2 s from 220-241 to 212-221, and the writes of the busiest process from 101 to 85.
- Not built: queueing the keys of traced packets and counting them in batches, which would overlap the misses. The queue would be one
  contended line on a switch with several forwarding threads, and eligibility would need a timer wheel.

### Results with counts in the slots

Three runs each, in alternation, on two cores; 94,000 to 102,000 packets/s without traces. No packet was lost or altered.

| change of the rate, % | `armed` | `ungranted` | `traced` | `off2` |
|---|---|---|---|---|
| before | -3.1, -2.0, -2.5 | -2.3, -2.4, -2.7 | -8.9, -7.4, -8.7 | 0.0, -0.2, -0.3 |
| after | -2.1, -2.1, -2.6 | -2.2, -3.1, -2.3 | -6.0, -5.9, -5.7 | 0.3, -0.1, -0.5 |
| the forwarding thread alone, before | -1.7, -0.4, -1.2 | -0.9, -1.0, -1.3 | -6.6, -5.2, -6.6 | |
| the forwarding thread alone, after | -0.5, -0.4, -1.1 | -0.9, -1.5, -0.9 | -4.7, -4.7, -4.5 | |

| ns for both hooks and the loop, 100 runs of 10 ms: first decile (median) | before | after |
|---|---|---|
| no rules | 3.6 (6.4) | 3.5 (5.9) |
| from a port, one flow without a trace | 11.0 (20.8) | 8.8 (16.2) |
| from a port, 10,000 flows without a trace | 15.8 (26.8) | 14.1 (20.8) |
| from a port, one traced flow | 19.3 (30.1) | 18.1 (25.4) |
| from a port, 10,000 flows, the busiest 5,000 traced, with their marks | 30.4 (53.7) | 32.6 (49.0) |

The gain in `armed` and `ungranted` is below the noise of the rate, and both still miss 2%. The last row of the hooks did not improve: a
third of its samples are the slot's load and the locked instruction. The delays could not be measured, because five processes saturate two cores.

| share of the samples above `off`, % | `armed` | `traced` |
|---|---|---|
| the hook for unmarked packets | 0.41 | 2.35 |
| marked packets: the agent's records | | 0.59 |
| marked packets: the lab's own ledger | | 0.55 |
| reading and applying 340 messages a second, of which about half is TCP, TLS and protobuf | 1.01 | 1.03 |
| replies, of which half is the kernel's loopback | 0.40 | 0.14 |
| garbage collection, scheduler and timers | 0.30 | 0.36 |

No function of the rule changes has more than 0.13%. In `traced` the one cold line and the rule changes alone exceed 2%.

From these shares, the hook takes about 55 ns for an untraced flow and 290 ns for a traced one with a cold cache. The same method gave about 95 and 480 ns before the counts moved into the slots.
