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

## Left open

Beside other heavy work, the reproducer lost 3,526 packets in one of two runs of CI, and 686 in one of six further runs, against over 12,000 with 0.4.0. In the second the divisor had reached 16, so slower marks alone do not explain it.
The cause may be the flow counters, or a limiter that the other work disturbed. The reproducer is an expected failure by chance, and still fails if the marks are not slowed.
