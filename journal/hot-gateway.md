# The hot gateway

## Problem

`hot-gateway` must have an excess p99 of at most 2 s. On [separate machines](separate-machines.md) it had 1.3 s at 7cd636d and 3.7 s at 1e6e154, where the gateway's
machine had 3 cores and full sockets lost 13% of all datagrams. Between those commits came the collector's event loop, slower write pacing, the agent's coalescing and
the record file, so a regression was possible.

## The product's share

It is under 0.5 s, and there was no regression. All runs below have 5,000 traces, 40,600 switches and 3 million VMs, on an otherwise idle 32-core AMD EPYC VM.
Every gate was zero and every trace conclusive. 2ddf594 precedes the change described here. The later commits also have unrelated changes.

```sh
git apply journal/experiments/wait-split.patch journal/experiments/worker-load.patch && go build -o lab ./cmd/hoptrace-lab
WORKER_STATS=workers.txt taskset -c 0-15 ./lab run hot-gateway --seed 9202
```

| cap | cores | seeds | commit | excess p99, s | acknowledgement p99, ms | lost in sockets | gateway, µs of CPU a packet |
|---|---|---|---|---|---|---|---|
| 150 | 32 | 9101-9103 | 2ddf594 | 0.34, 0.34, 0.33 | 126, 66, 64 | 0 | 15.1, 14.6, 14.6 |
| 150 | 32 | the same, alternately | 84d02aa | 0.34, 0.34, 0.35 | 66, 66, 69 | 0 | 18.8, 19.6, 21.2 |
| 300 | 32 | 9201 | cf7332f | 0.38 | 78 | 0 | 18.7 |
| 300 | 16 | 9202 | 2ddf594 | 0.36 | 66 | 0 | 12.9 |
| 300 | 16 | 9202 | cf7332f | 0.33 | 68 | 0 | 16.4 |
| 300 | 12 | 9203 | 2ddf594 | 0.38 | 93 | 1,406 | 13.1 |
| 300 | 12 | 9203 | cf7332f | 0.48 | 95 | 0 | 16.7 |

Only the run with seed 9201 is the unmodified scenario; the others have an attachment period of 2 s. A run with the full cap takes 70 s, and the stand-in switches
use 260 to 310 s of CPU time. The four parts of the wait are those of `peak`: at the median 0.04 s to the acknowledgement, 1.68 s to the first mark, 29.8 s of marking and 0.88 s to the
verdict. So neither the burst of submissions, nor the gateway's agent, nor the burst of verdicts adds to it.

The largest excess rose from 0.7-1.2 s to 1.3-3.4 s. Those above 1.4 s were all verdicts of one or two packets lost on a link, which fits the wait for late packets of 3eb1292.

## The lab's share

The gateway gets 60,000 packets a second. At 13 to 15 µs each, its one thread was 80 to 90% busy on the idle VM, so a slightly slower or shared core overloads it.
The profile is flat: `sendto` 24%, `recvmmsg` 8%, the NAT's tables 11%, the agent 9%, the ledger 6%, routes 5%. I estimated that tuning could save a quarter at most, and did not try it.

To overload only the gateway, 1,000 traces of 150 packets ran on paths of three hops with 130 packets a second in each flow, on 6 cores, once. At 2ddf594, 13% of the datagrams were lost,
and the excess p99 was 2.0 s with acknowledgements at 64 ms. The median time from the last mark to the verdict rose from 0.9 s to 1.6 s, and no verdict was `no_loss`. The reference tracer knows only injected
losses, so it pays no transit bound for these. That is the same kind of miss as on separate machines, where a total loss also took 33 s instead of 14 s. That run was not repeated, so the lab as its whole cause is an inference.

Wrong guess: that any overflow misses the target. The 1,406 packets lost on 12 cores turned about 400 healthy traces into `dropped`, and left the excess p99 at 0.38 s.

## Several receive queues

A switch that many flows cross now has up to three receive queues, by its share of the flows. They are sockets with `SO_REUSEPORT`, each with a thread. The kernel chooses by the sender's
address, so a link keeps its order. A drain ends when every queue has been emptied. The scenario's packets, faults and delays are unchanged.

| load | one queue | three queues |
|---|---|---|
| Full size, share of the busiest thread | 80-90% of a core | 40-45% |
| Full size on 12 cores, datagrams lost | 1,406 | 0 |
| A fifth of the packets on 6 saturated cores, datagrams lost | 36,794 (one run) | 0 (three runs) |
| The overload above, twice the scenario's rate: datagrams lost; excess p99 | 481,998; 2.0 s | 182,561; 3.0 s |

It gains nothing in excess where one thread was enough. It costs 30% more CPU time at the gateway, which is about 3% of the switches' total. In the last row the 6 cores were the limit,
and the later commit also waits for late packets; the two were not separated.

**Too few cores.** The full size needs more than 6. On 6 cores of a busy machine the guests lagged by 16 s, and the excess p99 was 27 s, with every gate zero and every trace conclusive.

`peak` at `--scale 0.2` with 60 s of arrivals, on 6 cores, alternately with seeds 9301 to 9303, did not change:

| commit | excess p99, s | acknowledgement p99, ms | collectors, cores | controllers, cores |
|---|---|---|---|---|
| 2ddf594 | 0.26, 0.25, 0.25 | 40, 47, 41 | 0.46, 0.46, 0.44 | 0.53, 0.52, 0.51 |
| ec49e2c | 0.29, 0.25, 0.27 | 43, 43, 39 | 0.45, 0.45, 0.47 | 0.52, 0.51, 0.55 |

## The burst on saturated cores

With a fifth of the packets, the whole lab saturates 6 cores during the burst. TLS handshakes are about half of the collectors' time then, and a quarter of the switches'. The controllers refuse
thousands of submissions, which their clients repeat. A starved node never uses 80% of a core, so I suspected that its GOMAXPROCS stays at 1. Three runs each, in turn:

| GOMAXPROCS | acknowledgement p99, s | excess p99, s |
|---|---|---|
| **Follows the CPU use** | 7.2, 7.8, 6.4 | 6.8, 7.8, 6.3 |
| Also doubles when goroutines wait 10 ms ([patch](experiments/scheduling-delay.patch)) | 6.6, 7.4, 7.7 | 6.5, 6.8, 8.3 |
| Fixed at 6 | 2.4, 2.8, 5.0 | 3.5, 5.0, 5.9 |

The scheduler's delay gained nothing; I did not find out why. A fixed count helps, probably by taking a larger share of the cores from the lab, and costs [a fifth more CPU time](collector-cost.md) on every other
machine. Neither was kept. The kernel's run-queue delay was not tried as a signal.

## The cost of a trace in the controllers

At 220 traces a second, handlers are 23% of the profile, applying writes 18%, Raft's loops and streams 18% and HTTP/2 connections 10%. The apply goroutine takes 0.25 ms for a trace on each
member: puts 31%, comparisons 26% and decoding 20%. By calculation it would saturate near 4,000 traces a second on this processor. Its cost follows the number of operations, so only fewer transactions would move it much.

Each pair ran at the same time on the same 6 cores, with 140 to 180 traces a second of 18 packets. Three pairs each:

| change | controllers' CPU time saved | evidence in the profile | cost |
|---|---|---|---|
| [Two grants](experiments/two-grants.patch) instead of three | 1, 4, 3% | The apply goroutine saves 14, 5, 12% | By calculation, a restart of the first hop can cut a sample of 300 to 100 packets instead of 150 |
| [Grow each handler's stack in one step](experiments/handler-stack.patch) | 2, 2, 0% | Stack copying falls from 3.7% to 1.4% | 32 KiB of stack for each long poll |

Neither was kept. The controllers meet their target, and a sample that survives a restart is worth more than 3% of their CPU time. The effect of two grants on `restarts` was not measured.
