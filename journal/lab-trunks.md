# Trunks and thinned flows

## Problem

The whole `incident` overloaded 32 vCPUs, and `zone-loss --scale 0.05` already filled 6 cores in its flood: 2.6 for the switches and 3 for the product.
The switches' profile (`perf record -e cpu-clock`, `incident --scale 0.12`) is flat: UDP calls 24%, the agents' hooks 16%, their connections 18%, the ledger 6%,
tables 6%, the scheduler 5%. No function has over 3% by itself.

## Trunks

A process has one connected UDP socket for each other process, and sends once a round. A switch's queue is a bounded buffer in memory.
[An earlier shared socket](prefetching.md) was rejected for three reasons, which this design answers as follows.

| objection | now |
|---|---|
| A stalled switch has no queue, and an overflow belongs to no switch | Each switch has an inbox with the capacity of its socket, and its agent learns of the drops |
| A watermark must cover the kernel's queue | A worker reads all trunks before it completes a drain |
| A `leave` precedes the send, so a killed or paused process looks like a lossy link | Not mended. A scenario with trunks cannot have those two faults, and trunks are off by default |

A trunk's own overflow is still a loss on its links that no agent learns of. The summary counts it.

`incident --scale 0.08` with 45 s of arrivals and without kills, on 6 cores of a shared Xeon VM, both variants side by side. Six processes give payloads of about
six datagrams, as twenty do at full size (calculated). Each run had about 1.96 million datagrams, and every gate was zero.

| seed | CPU time of the switch processes, sockets | trunks | excess p99, sockets | trunks |
|---|---|---|---|---|
| 1 | 73.7 s | 65.7 s | 1.35 s | 1.68 s |
| 2 | 69.4 s | 60.5 s | 1.31 s | 1.33 s |
| 3 | 70.5 s | 61.1 s | 1.36 s | 1.39 s |

**The gain is 11 to 13%,** start and end included; one profile of 8 s under load had 17%. I had expected 21%. Sending and receiving still take 12%, since a
payload costs its copies and an inbox its lock. The gain at full size was not measured.

Not built: queues in memory only within a process. With all routers, NATs and gateways in one process that covers 63% of the links and would save about 13%
(calculated), but it loads one machine of several with most of the forwarding.

## Thinned flows

In the flood of `zone-loss`, a third of the flows have a live source and a dead switch further on. Their traces mark for 6 s and then wait up to a minute, and the flows
ran all that time. `thin_after` sends one packet in 8 from 6 s after the last mark, which is later than the wait for a lossy link ends.

| `zone-loss`, Geneve | datagrams a trace | CPU time of the switch processes a trace |
|---|---|---|
| `--scale 0.05`, before | 628 | 24 ms |
| `--scale 0.03`, with `thin_after` | 443 | 21 ms |

The runs also differ in the length of the outage, in the product's build, and in the second one's bursts, which add packets. So they show the direction and not the size of the gain.

Stopping such flows was rejected: a trace may resume marking, and would then see no traffic.

## At full size

On an idle AMD EPYC VM of 32 vCPUs, one run each, with trunks:

| `incident` | verdicts a second | all waits p99 | guests' largest lag |
|---|---|---|---|
| whole, a16ab61a, seed 4101 | 176 in the worst minute | 146 s | 2.2 s |
| 70 s of arrivals, no node killed, **6 collectors**, a later build, seed 4102 | all 440 | 35.3 s | 0.13 s |

I had taken the switches for the limit. In a third run with 3 collectors, 55 s in, each used 2 cores and the two that were read had 3,100 traces queued, while the switches took 14.5 cores and 15% of the machine
was idle. The later build also lets a worker that overruns its round take all processors, since an inbox showed no backlog; that gain was not measured alone.
