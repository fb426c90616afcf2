# The CPU time of the lab's switch processes

## Problem

At ae698d2 the switch processes spent 42 µs on each datagram, eight times the CPU time of the product that they test. The
target was a third of that. **It is missed: the cost is 38 µs.** The changes below gain a factor of 1.32, and most of that only
takes back what the lab had lost since ae698d2.

## Result

[experiments/lab-cpu.py](experiments/lab-cpu.py): `peak` at full size with 50 s of arrivals, seed 1, the CPU time of the 20 switch
processes from 36 s to 50 s over the kernel's count of UDP datagrams. An otherwise idle AMD EPYC VM of 32 cores, the versions in alternation.

| version | µs a datagram | cores | of which in the kernel | datagrams/s | RSS |
|---|---|---|---|---|---|
| ae698d2 | 41.5, 38.3, 41.0 | 16.6, 15.3, 16.4 | 7.3, 6.8, 7.1 | 400,000 | 3.3 GiB |
| f5c28cd, before this work | 50.7, 48.0, 52.9 | 15.4, 14.6, 16.1 | 6.2, 5.9, 6.4 | 305,000 | 3.9 GiB |
| with the changes | 36.6, 39.2, 38.3 | 11.2, 11.9, 11.7 | 4.7, 4.8, 4.7 | 305,000 | 4.1 GiB |

The same arrivals make fewer datagrams than at ae698d2 because traces end sooner. Why each had become dearer was not separated; flow counters, the
ledger's counts and more handshakes for each datagram are candidates. The third runs of the last two rows went to the end: gates zero, all
traces conclusive, 905 s of CPU time against 643 s, excess p99 0.19 s against 0.21 s, and guests at most 24 ms against 47 ms late.

## Roofline

One hot relay socket takes 6 to 10 µs a datagram. [Bare forwarding](switch-host-sockets.md) among 40,600 switches, with no mark, agent
connection or ledger event, takes 16 µs, which is already above the target of 14. The kernel's part of today's figure is 15.5 µs.

A profile of `peak --scale 0.1` before the changes, on a machine with a load of 150:

| part | share |
|---|---|
| `sendto`, with the receiver's softirq; `recvmmsg` | 15%; 5% |
| The agents' packet hooks | 14% |
| The agents' connections, with their injected faults; of which handshakes and certificates | 23%; 6% |
| The Go scheduler and its monitor thread | 12% |
| The ledger's events and counts | 8% |
| Tables | 4% |
| Garbage collection | 3% |

`incident --scale 0.03` has the same shape after the changes: UDP calls 27%, connections 20%, the scheduler 6%.
No function in user space exceeded 3%. A flow sends a packet every 83 ms and 5,000 flows take turns, so I take it that every socket, route, counter and
record list is out of the cache when its packet comes; cache misses were not counted. Over a third of the cost is the agents, which the lab is there to run.

## What each change gains

Six clusters side by side at `--scale 0.15` on the idle VM, one run each, so differences under 5% mean little.

| variant | cores | against all changes |
|---|---|---|
| all changes | 1.95 | |
| GOMAXPROCS fixed at 8, not following the load | 2.20 | +13% |
| a round every 1 ms, not 4 ms | 2.08 | +7% |
| no huge pages for the heap | 2.05 | +5% |
| a worker for 2,048 switches, not 512 | 1.81 | -7% |
| agents' timers also [rounded up to the rounds](experiments/lab-tick-clock.go.txt) | 1.91 | -2%; at full size 11.8 cores against 11.9. Not kept: it moves the times of faults. |

- **More workers cost CPU time and were kept.** One worker took 58% of its process's time, or 0.45 cores at the reference load, so by calculation it
  saturates at about twice that load, while the other processors idle.
- **Event contexts and flow points are looked up by hash.** Their share of the profile fell from 8.1-10.3% to 4.7-6.4%. The rest is hashing and one map.
- **A round no longer locks its thread** to read the thread's CPU clock, except in the benchmark that needs it. That was 2% of a lightly loaded process.
- Processes with under 256 switches keep their rounds of 1 ms and their processors, so the small scenarios have the timing that they had.

## Rejected

| option | why |
|---|---|
| `sendmmsg`, or segmentation offload | Both batch on one socket, and a hypervisor sends 12 packets a second. The entry to a system call is about 1% of the profile. `leave` may also be logged only after its send. |
| One socket for a process, with trains of datagrams between processes; or passing packets in memory | Not built. It removes each switch's kernel queue, and so real overflow and what a watermark must drain. Even free UDP would save only 20 to 32%. |
| Removing the epoll loop | It and its waits are under 3% of a busy process, and the alternative is a goroutine wake-up for each datagram, the cost that GOMAXPROCS has just cut. Not built. |
| A higher GOGC | Collection is under 3%. |

## Wrong guesses and failed measurements

- I first compared variants on a machine with a load of 100 to 160. At `--scale 0.1` the workers got a quarter of a core, guests lagged by 20 to 54 s, and late
  traces added traffic. That showed 83 µs with 8 processors against 58 with one, and 56 against 47 for huge pages: twice and three times the gains on the idle machine.
  Rounds of 1, 4 and 10 ms gave 58, 57 and 61 µs, and 65, 67 and 62 at `--scale 0.05`, because a starved worker batches anyway.
- I expected one processor at the reference load. A process averages 0.58 cores, and returns to one processor only after 500 ms without an interval
  above 0.6, so it probably stays at two. A slower policy might gain another 10%. It was not tried.

## A queue that one thread could not serve

At full size on separate machines, the gateway of `hot-gateway-overflow` delayed packets by up to 114 s with its process at 1.4 of 8 cores, and full sockets lost 10.6
million datagrams. `hot-gateway`, with the same traffic and no queue, kept up. The code has two causes:

- One timer callback forwarded all queued packets of a switch. The queue admits 40,000 a second by calculation, which leaves that callback 25 µs for each, and the
  surplus accumulates without bound. A switch now has as many callbacks as receive queues, and each flow keeps to one.
- A drain scanned the waiting unmarked packets of every tenant with the same addresses, under the switch's lock. Their class now includes the network.

Those two fixes were not enough on a machine with a load of 40 to 90. With 5,000 flows from a hypervisor through the gateway to the outside, the old and the new code side by side
had no verdict after 104 s, and each lost over 5 million datagrams in full sockets. The gateway's process grew to 2.1 GB and 1.4 GB. Drains were 4.5% and under 1% of its profile
at 30 s, but 11% with the new code at 2 minutes: any lag made the queue longer, and the drains dearer.

So a queue now also counts the packets that it really holds, and is full at twice its capacity plus 1,024, which it never reaches while it keeps its rate. The ledger
has those drops as the fault's. With that, at a load of up to 310, the process had 0.35 GB and the first verdicts after 74 s. Its sockets still lost 2.6 million datagrams.
**Whether the gateway keeps up on a machine of its own has not been measured.** Its threads share the locks of the switch, the agent and the event log.

## Rings in `zone-loss`

An agent refilled all its rings at the interval of the busiest, and an offloading stand-in scanned all rings for each packet. With an interval for each ring and an index, those fell from about 5% each
to under 1% of the switches' profile (`perf`, `--scale 0.06`, 5 cores, one run each). The rest is flat. The switches then had 49% of the saturated cores, the collectors 35% and the controllers 12%,
so `--scale 0.406` is still expected to fill 32.
