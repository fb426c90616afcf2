# A switch that falls behind

## Problem

5,000 traces through one gateway on plain VXLAN made it lose 163,000 to 717,000 datagrams in two independent runs, and the traces then named it. With sparse marks it lost none.
The [budget of marks](mark-budget.md) is a fixed number, knows nothing of a switch's spare time, and exempts interactive traces. The gate for loss by tracing counted no loss in sockets.

## Options

| option | result |
|---|---|
| A lower budget, also for interactive traces | Not built. No number fits every switch, and a switch's other load changes |
| The switch stops logging marked packets | Not built. It acts at once, but leaves unproven packets in every trace through the switch |
| Pause whole traces | Not built. A pause in the middle spoils a sample, and an engineer's trace would get nothing |
| **The switch tells every collector a divisor for the rates** | Chosen. It costs one status for each connection, and the requests go to the first hops |

## Design

A datapath reports how full a receive queue is. From an eighth on the divisor doubles, and from half on, or with drops, it quadruples: every 250 ms, up to 64. Without that report, a receive delay in which the switch logs 1,024 records counts.
After 2 s without a backlog the divisor is halved. That time doubles, up to 16 s, whenever the backlog returns.
The divisor also rises while a backlog drains, so the steps down to twice the value at which that began take only 0.5 s.

Below 500 records a second the divisor does not rise. The marks are then not the cause, and the few traces of a gateway that overflows by itself keep their full rate.

## What failed

The divisor alone did not suffice. A gateway with 35% of CPU time to spare lost 55,455 packets in one of two runs, with a seventh of the marks. The fingerprints of the traced flows' unmarked packets took 10% of its time, at any rate of marks.
A backlog that persists at a divisor of 16 therefore stops the fingerprints too. The rings declare that period as missed, so no link is named for it.

Drops as a signal for every datapath made `hot-gateway-overflow --scale 0.2` 36% conclusive. Its gateway serves a fixed number of packets a second, so fewer marks gained nothing.
A datapath that reports its backlog now reports only the queues that wait for its CPU, and its other drops slow nothing.

The first reproducer limited the gateway to 1.35 times the CPU time that it used alone, and 0.4.0 lost nothing: a process under a limit forwards in batches, which halves its cost. The script now compares with a second gateway that runs in batches.

## Result

`limits/marks-overload-busy-gateway` has 100 interactive traces that mark 12,000 packets a second, through a gateway with 60% of CPU time to spare.

| 4 cores of a busy VM | runs | packets dropped | marks | outcomes |
|---|---|---|---|---|
| 0.4.0 | 3 | 12,400 to 16,603 | 100,000 | All `dropped` |
| With the divisor | 4 | 0 | 21,805 to 38,706 | All `no_loss` |

`hot-gateway-vxlan --scale 0.2 --seed 71003` overloads no switch on those cores. It was 100% conclusive, with an excess p99 of 0.32 s, and lost no datagram.

At full size on 32 idle cores, one run of that seed lost no datagram and failed no gate. But it scored only 59% conclusive, with a median wait of 62 s. Of the 220 listed misses, 219 were a true `no_loss` on under 80% of the reference's sample, because the window ended first.
That run preceded the fast steps down, whose effect at full size is not measured. With them the reproducer lost nothing in 4 runs, with 20,116 to 43,864 marks.
Lengthening the window by the time that the divisor has cost would complete the samples. It was not tried.

## Cost

A trace through such a switch takes longer, up to its window, and may end with fewer marks than its cap. Marking resumes its rate between 2 s and about 100 s after the backlog.
A switch whose CPU is overloaded without tracing, and which hundreds of traces cross, gives many of them `mark_unverified`, for lack of fingerprints.
The flow counters of unmarked packets are not stopped, so a switch with almost no spare time can still lose packets to tracing. A collector of 0.4.0 ignores the divisor.

## Second design

The sections above describe the first. In `zone-loss --scale 0.406` on a saturated machine, it slowed traces to 0.3 marks a second until 80 s after the flood, which caused two thirds of the misses. It had three faults:

- A queue that stayed an eighth full doubled the divisor without end.
- It rose every 250 ms, while busy collectors took seconds to apply the first step.
- Each short stall counted as a backlog, and restarted a recovery of up to 16 s a step.

| change | rule |
|---|---|
| Proportional steps | An eighth of a queue gives 2 and a quarter 4. Half, or an overflow, gives 8, and only that goes on to quadruple the divisor, or stops the fingerprints |
| No windup | For 5 s after a rise, the rate to which it will lead replaces the measured one. The divisor does not rise below 2,000 records a second, which take about 0.5% of a core |
| A standing queue | Below half, four checks in a row must find a backlog |
| Recovery | A step takes 0.5 s. That doubles, up to 8 s, whenever the divisor must soon rise again |
| A longer window | The tracer adds the time that the divisor has cost, in steps of an eighth of the window, as far as the deadline leaves time for the proof. A flow below the divided rate loses none |

The tracer sends the longer window, so agents of 0.4.0 follow it. Letting the sampler's own clock run slower was not built: the proofs read that clock as the time watched.

A failed step: with the first two changes, any backlog soon after a step down restored that step. Random stalls then held the divisor wherever it was. 3,000 traces through one gateway on 5 saturated cores
took 167 s instead of 20 s. The rules were not measured one by one, nor in `zone-loss`.

Slowing lowers no trace's total of marks, so a lasting excess of arrivals needs admission. Holding new batch traces at a switch with a divisor was not built.

The [cheaper visits](compact-visit-cost.md) removed the need for any slowing in `hot-gateway-vxlan`. The reproducer, with other values of its `HEADROOM`, lost these packets:

| CPU time to spare | without a divisor | with it |
|---|---|---|
| 60% | 0, 0 | 0 in 5 runs, each with all 100,000 marks |
| 40% | 6,206; 7,415 | 0; 665 |
| 25% | 35,125; 30,091 | 8,256; 627 |

## Left open

A switch with 40% to spare or less can still lose packets. The counters and fingerprints of unmarked packets [cost a quarter](compact-visit-cost.md#tenant-traffic-both-goals-are-missed) of the rate at any divisor, and the reaction takes a few hundred ms.
With the queue before the rings, stopping the fingerprints saves little more than their hash.

The first design's losses at 60% came beside other heavy work. With four busy loops on its cores, the reproducer lost 2,789 to 5,392 packets before any trace began in 3 of 5 runs, so such losses do not show a fault of tracing.
It stays an expected failure by chance. It no longer infers the slowing from unused marks, because a slowed trace now uses them all. `TestDivisorOfASwitchSlowsItsTracesUntilItExpires` and the tests of the agent and the tracer check that instead.
