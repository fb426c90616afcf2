# The baseline

Tag `baseline` is commit 5d74c3fa0f945eb220cf556e4489f7c857524200, the first version that ran the whole fleet. It arms per trace.
Hardware: an otherwise idle 32-core AMD EPYC VM with 125 GiB, Linux 6.18, Go 1.26.8.

`smoke`, seed 1, one run: 16 traces, all 14 answerable ones conclusive, gates zero, wait p50 8.0 s and p99 14.2 s, excess p99 2.5 s.

The largest fleet tried is that of `peak`: 40,600 switches and 3 million VMs. Arrivals were cut from 220 s to 60 s (13,200 traces) and the
attachment period from 30 s to 15 s. Seeds 1, 2 and 3, alternating with commit 36c7972 and `--arming ahead`:

| | `baseline` | 36c7972 | 865a999, seed 1 |
|---|---|---|---|
| wrong verdicts and misses | 0 | 0 | 0 |
| cap violations | **3**, 0, **5** | 0 | 0 |
| wait p99, s | 47.0, 39.4, 40.8 | 35.9, 35.9, 36.0 | 36.0 |
| excess p99, s | 13.4, 3.5, 6.0 | 0.18, 0.18, 0.18 | 0.19 |
| acknowledgement p99, ms | 98, 40, 67 | 46, 48, 51 | 49 |
| collectors, cores | 6.78, 6.59, 6.72 | 3.44, 3.60, 3.61 | 2.60 |
| controllers, cores | 2.78, 3.59, 3.02 | 1.71, 1.78, 1.78 | 1.69 |
| collectors, MiB | 2,078, 1,907, 2,028 | 1,621, 1,639, 1,640 | 1,110 |
| controllers, MiB | 1,382, 1,257, 1,349 | 1,524, 1,518, 1,515 | 1,531 |
| agents' buffers, MiB | 324, 323, 326 | 174, 176, 177 | 174 |
| time that the VM's CPUs waited for the host, s | 377, 24, 156 | 7, 31, 166 | 29 |
| hooks without rules, ns | 5.1, 7.4, 4.7 | 5.2, 4.1, 5.7 | |
| hooks with 5,000 rules, another flow, ns | 18.5, 13.9, 13.8 | 19.5, 16.4, 20.3 | |
| hooks with 5,000 rules, a traced flow, ns | 33.6, 31.7, 28.2 | 29.9, 25.1, 25.9 | |

The baseline failed the cap gate in the two runs in which the host withheld most CPU, for example with 6 marks in 392 ms at a rate of 10.
The likely cause is a stall between the agent's reading of the clock and the ledger's; the ledger now records that interval. The cause was not
confirmed for these two runs. The same stalls may account for the baseline's excess beyond 3.5 s.

## With 120 s of arrivals

The commands are those of [performance.md](released-figures.md#the-reference-load).

| seeds 1, 2, 3 | commit d040024 | tag `baseline` (per-trace arming) |
|---|---|---|
| wrong verdicts | 0, 0, 0 | 0, 0, 0 |
| misses | 0, 0, 0 | 139, 0, 0 |
| failed gates | none | 13, 6, 12 cap violations |
| wait p50, s (reference 33.5) | 32.1, 32.0, 32.0 | 33.7, 33.6, 33.8 |
| wait p99, s (reference 38.0-38.2) | 36.0, 36.0, 36.0 | 65.2, 48.8, 55.8 |
| excess p99, s | 0.21, 0.19, 0.19 | 30.9, 14.7, 21.7 |
| wait p50 on total loss, s (reference 33.1) | 9.2, 9.2, 9.2 | 10.8, 10.7, 10.8 |
| acknowledgement p99, ms | 65, 51, 50 | 73, 68, 77 |
| collectors, cores | 2.81, 2.74, 2.78 | 7.24, 7.03, 7.25 |
| controllers, cores | 1.83, 1.81, 1.82 | 3.33, 3.37, 3.41 |
| collectors, MiB | 1,100, 1,103, 1,104 | 2,185, 2,074, 2,162 |
| controllers, MiB | 1,850, 1,873, 1,858 | 1,888, 1,911, 1,936 |
| agents' buffers, MiB | 250, 249, 250 | 458, 455, 457 |

The baseline failed the cap gate in all three runs, and had 139 misses in one. So it runs the full fleet, but does not reliably sustain the load on this machine.
A trace of d040024 took 40 messages from agents and 25 to them, 82 to 107 wake-ups of collectors, and 1.8 to 1.9 log syncs.

From d040024 to 1e6e154, on other seeds and another VM, collectors and controllers went from 4.6 cores to 2.3. The price was an excess p99 of 0.34 s instead of 0.19, an acknowledgement p99
of 68 ms instead of 51, 260 MiB in the collectors and 780 MiB in the controllers.

Beside 1e6e154, the baseline's run with seed 8201 was ended by a timeout after 480 s, in which the VM's CPUs waited 2,467 s for the host. It was not repeated. Seed 8202 failed the cap gate
again with only 19 s of such waiting, and its stand-in switches lagged by 8 s. So a starved host is not the only cause.

## Other figures of earlier commits

| what | commit | result |
|---|---|---|
| `peak` at scale 0.2, excess p99: default, per-trace, both directions | 7cd636d | 0.14-0.16, 3.2-3.4 and 6.4-6.6 s |
| tenant traffic, the forwarding thread's rate: untraced flows | 865a999 | -0.1, -1.8, -1.9%; the whole process -11 to -15% |
| the same, traced flows | 7cd636d | -5.3, -5.5, -5.7%; the whole process -14 to -15% |
| conclusive in `late-records` and `rewrites`; `restarts`, which then lost the records; `failover` | 6174667 | 99.8-100%; 96.5-98.2%; 100% |

The tenant benchmark [has changed since](tenant-traffic.md), so its figures do not compare with today's.

The runs of 1e6e154 at scale 0.2 with seeds 8104 and 8105 were made twice, because a shell variable in my script hid the first figures. Their logs listed no miss and no finding.

## The comparison at 1e6e154

Seeds 8201 to 8203 of the shortened `peak`, alternately: excess p99 0.33, 0.34 and 0.34 s on 2.2 to 2.4 cores. The baseline's first run did not end in 8 minutes while the host withheld
16% of the VM's CPU time; the others had 11.8 s (the stand-in switches lagged by 8 s) and 3.6 s, on 10.6 to 10.7 cores. [performance.md](../docs/performance.md) has the later, undisturbed series.
