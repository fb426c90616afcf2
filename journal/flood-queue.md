# What a flood's traces wait for

## Measurement

[Probes](experiments/loop-probes.patch) in the engine timed the phases of its loop and counted each trace's advances and requests. `zone-loss --scale 0.406` at 101ad173, shortened, on a VM with 32 vCPUs, one run each:

| from 30 to 80 s | as it is | `GOMAXPROCS=4` for collectors, 6 for controllers | nodes on 12 cores of their own |
|---|---|---|---|
| Cores of collectors; controllers; switches | 5.4; 3.0; 16.4 | 5.5; 4.0; 16.3 | 6.8; 3.9; 17.6 |
| Threads of collectors that wait for a core | 15 | 7 | 11 |
| A woken driver waits | 0.4 to 2.3 s | 0.3 to 2.8 s | 0.2 to 2.1 s |
| Verdicts after 86 s | 22,582 | 40,163 | 44,412 |
| Taken by the host, core seconds | 155 | 48 | 1 |

**They wait for a core.** The machine is full, and the stand-ins have half of it. The loop's own goroutine takes a tenth of a collector's CPU time, so it is no limit below about 5 cores. Of the loop's time, drivers take 55 to 60%, sending 16%, reading 13%, timers 7% and
posted tasks 5%. Switches answered within 0.13 s, at most 64 traces waited for a switch's budget, and dials to dead switches were under 2% of the CPU time.

Two things were the engine's own fault:

- **It did not see that it was late.** It estimated its backlog as the waiting drivers' CPU time divided by `GOMAXPROCS`, as if it had all those cores and no other phase. Drivers waited for over a second while the limit still rose.
  A trace needs about eight such turns, so it ran twice as long, and so did its flow.
- **A third of the traces start in the dead zone.** Each waited in the queue, held a place for 7 s until its dial had timed out, and made 21 to 30 requests meanwhile, most of them to hints.

## Changes

The loop now measures how long its drivers wait. A batch trace whose origins are all in a failed zone starts at once, is dormant from the start, and asks no hint: 7 to 10 requests.

`zone-loss`, shortened, with one surviving collector and everything on 7 cores, one run each. `--scale 0.089` is the load for each core of 0.406 on 32.

| | scale | wait p50; p90; p99, s | refused; of small tenants | dead switch wait p99, s | conclusive |
|---|---|---|---|---|---|
| 101ad173 | 0.085 | 25.6; 32.2; 37.9 | 1,855; 0 | 27.8 | 99.4% |
| Both changes, and deferral (below) | 0.085 | 14.7; 19.9; **47.8** | 665; 0 | 27.4 | 99.7% |
| Both changes, with the first gains of agents and stand-ins | 0.1 | 16.1; 23.1; 27.5 | 902; 0 | 21.1 | 99.7% |
| With the further gains of collectors and controllers until ee06e8c6 | 0.11 | 14.2; 20.5; 25.1 | 395; 0 | 19.0 | 99.7% |

The two changes were not measured apart. The one run at 0.406 after them is void, because the host took up to 12 of the 32 cores; its wait p99 was 66 s.

## What failed

- **Deferring the traces whose destination is in the dead zone** ([patch](experiments/defer-dead-destinations.patch)). They cost as much as live ones, and seemed to have no answer before the switch is down. But some are denied or dropped
  before they reach it, and have an answer at once. Those are over 1% of the live traces, and became their tail.
- **Raising `GOMAXPROCS` for a burst only near the cores in use** ([patch](experiments/burst-processors.patch)) is not measured, and so not in the product. On a full machine the loop doubles it to 32 for 1.4 cores. The first table suggests a gain, but its runs differ in what the host took.

## What is left

Beside a dead zone, most traces have a dead router on their path, and so attach for the whole period. That is 15 of a trace's 50 advances and a quarter of its requests, and more drivers attach than run.
The lab's period is 30 s. Their memory with the default of 10 minutes was not measured.

## Beyond the capacity

`scenarios/overload.yaml`, whose flows never pause, with all five nodes on one core and the lab on six others. One run each, with every gate zero from the second row on.

| | offered a second | verdicts a second, from 25 s until the last submission | wait p99, s | conclusive of live | cores of the stand-ins |
|---|---|---|---|---|---|
| Before [the fix](bugs/collectors-change-primary-under-overload.md), until 43 s | 700 | 16 | | | 5.6 |
| ee06e8c6 | 160 | 94 | 48 | 99.7% | 3.4 |
| ee06e8c6 | 280 | 126 | 56 | 99.6% | 3.6 |
| ee06e8c6 | 700 | 145 | 155 | 99.3% | 5 to 5.8 |

Throughput no longer falls with the load. But the machine was shared, and the rates differ in the wrong direction by more than a tenth, so these runs do not show that 90% of the best is kept.
The best 15 s had 183 verdicts a second, after the last submission. At 700 the stand-ins were saturated for the first 80 s and lagged by 2 s,
because the controllers had accepted 13,600 traces before the first queue showed. The same overshoot makes the long waits.
