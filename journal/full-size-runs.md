# Full-size runs after the rewrite

The core, the commit path and the archive had been rewritten, and had run only at a twentieth of the reference load on a busy machine. These are all the full-size runs since, and the scaled ones of `sustained`, in order.
docs/scaling.md describes the machines. Three clusters of disjoint machines ran side by side, on 760 cores. Every seed was fresh, arming was ahead, and every run is listed.

Builds: A is 9a45266, B is afe6946 and C is 834e798.

| scenario | build | seed | gates | conclusive | wait p99 | excess p99 | affected p99, maximum; others | loss wait p50, p99 | acknowledgement p99 | lag |
|---|---|---|---|---|---|---|---|---|---|---|
| `hot-gateway` | A | 4279764147 | 0 | 99.80% | 35.6 s | 0.28 s | | 10.4 s, 16.1 s | 114 ms | 0.06 s |
| `peak` | A | 904847272 | 0 | 100% | 35.4 s | 0.26 s | | 10.1 s, 15.8 s | 71 ms | 0.31 s |
| `incident` | A | 2103863325 | 0 | 99.97% | 34.8 s | 2.31 s | 2.63 s, infinite; 2.08 s | 12.3 s, 22.7 s | 196 ms | 0.21 s |
| `sustained`, 3 minutes | A | | stopped | | | | | | | |
| `hot-gateway-overflow` | A | 3889447904 | **2 wrong** | 14.6% | infinite | infinite | | infinite | 211 ms | 0.10 s |
| `peak-failover` | B | 2786980319 | 0 | 100% | 35.6 s | 0.65 s | 1.02 s, 6.09 s; 0.29 s | 10.2 s, 16.2 s | 330 ms | 0.18 s |
| `backlog` | B | 1201725015 | 0 | 1 miss | 59.6 s | 7.53 s | 8.50 s, 31.7 s; 0.31 s | 10.6 s, 41.7 s | 186 ms | 0.21 s |
| `sustained`, 3 minutes, scale 0.4 | B | 250374802 | **76 missing, 11 changed** | 87.7% | infinite | infinite | | | 118 s | 0.03 s |
| `hot-gateway` | C | 4029005319 | 0 | 100% | 34.5 s | 0.20 s | | 16.9 s, 22.1 s | 90 ms | 0.04 s |
| `sustained`, 3 minutes, scale 0.2 | C | 1394017060 | 0 | 100% | 1.9 s | 0.58 s | | 1.1 s, 2.1 s | 910 ms | 0.03 s |

The timer tracer gave 738 wrong verdicts in `peak`, 4,170 in `incident` and 3,771 in `backlog`. A profile of 10 s was taken from all six nodes during `peak`, `incident` and each `sustained`.

## Faults

The power losses came within a second of the scenario's times. The leader and the collector with the most CPU time were read from `/metrics` 50 to 100 s beforehand. The lab's log confirms each outage.
In `peak-failover` the paused collector was the second busiest at the start, and the paused controller was the one that led at that moment. `backlog.yaml` has no kill, so the busiest collector's power was cut as an extra fault,
8 s after the release of 18.9 million records, for 20 s.

## `incident`

3,900 verdicts were inconclusive, nearly all of them of traces that the reference cannot answer either, at the dead router and the leg without marks. The 25 misses: 13 `hop_restarted`, 10 `mark_lost`, 1 `mark_unverified`, and one verdict that
omitted the gateway. By period of submission the excess p99 was 1.8, 1.9, 2.1, 2.3, 3.0, 3.9, 2.4, 2.1, 1.9, 1.9 and 1.7 s. The reboots came at 70 to 80 s and the collector's death at 100 s, so without them the target of 2 s would be met only just.
The collectors took 2.5 times the cores of `peak` for 1.4 times the traces, and the two survivors' machines were at 94%. Larger machines were not tried.

## `hot-gateway`

The second run was made to get a history of the first one's ten `mark_unverified`, and had none. It is not a like-for-like repeat: its gateway's socket lost 83,210 datagrams instead of 8,036, so no trace was without loss.
The cause of the ten is therefore not established. `incident` and `backlog` had one such miss each.

## `hot-gateway-overflow`

The stand-in gateway did not keep up with its own queue fault at 60,000 packets a second. Its process used 1.4 of 8 cores, its socket lost 10.6 of 39.4 million datagrams, and verdicts report delays of 6 to 114 s into it.
The flows last until their verdicts, so the overload never ended: 674 traces had a verdict after 104 s, and 1,098 just before the deadline. The run says little about a gateway that merely overflows. It does show that the tracer waits for the whole deadline behind
a hop that stays far behind. The two wrong verdicts (storm/2008 and storm/3075) each gave a link a `missing_count` of 4 where the checker allows 3.

After the stand-in gateway was fixed ([lab-cpu.md](lab-cpu.md)), d0ca284 ran it twice at full size on one 32-core machine with a load of 30 to 48. The second run was made for its history.

| seed | gates | conclusive | all waits, p99 | lost in full sockets | lag |
|---|---|---|---|---|---|
| 2777735449 | 0 | 93.68%, 316 misses | 27.5 s | 1.9% | 0.7 s |
| 1132789236 | 0 | 93.10%, 345 misses | 35.4 s | 2.7% | 1.2 s |

Of the 220 misses that each summary lists, about 160 omit the link into the gateway and 60 are `mark_unverified` there. Five were inspected. In each, the rule for lasting loss had ended marking after 79 to 142 marks, the link's delay was 1.2 to 2.5 s and at most 4.6 s,
and 25 to 110 packets on it stayed `mark_unverified`, although complete flow counts showed 67 to 88% missing. The wrong counts did not recur; their cause was not found.

## `sustained`

At 5,000 a second the clients' machine collapsed first. It used 5.9 of 8 cores and 8 GB, and 55% of that was the garbage collector scanning the stacks of waiting submissions. The controllers were at 2 to 2.6 of 8 cores each.
First guess: the limit is only the lab's. Wrong: at 2,000 a second, with `GOGC=400` for the clients, which then used 2.8 cores, the controllers fell behind from the first seconds. They logged failed probes of the store, timeouts of
the archive's tasks and late heartbeats of the leader, and refused with `32 earlier submissions are waiting for the store`. In their profile, API calls took 27%, etcd's apply loop 10% and the archive 8%. No machine was out of CPU.
The retention of 90 s was chosen so that expiry runs within 3 minutes. Waits reached 168 s, so it may be what the two gates counted. No history was kept.

At 1,000 a second the run passed. One stall near 148 s, whose cause was not examined, sets its acknowledgement p99. The release held 1,650 longer traces a second for 40 s on such machines, without an archive or an audit log.

## Against ae698d2

93637b0 against ae698d2 on one 32-core VM; docs/performance.md has the table. The arrivals were cut to 65 s so that six runs fit into 15 minutes. Both used 93637b0's lab, so ae698d2's collectors talked to the new agents, and the
new checker judged them. At the same arrival rate ae698d2 had 7,400 to 8,100 traces marking and the new code 5,300, because it ends them sooner.

The host made the VM's processors wait for 551, 61 and 3 s in ae698d2's runs, and for 336, 5 and 57 s in the new code's. ae698d2's two wrong verdicts came in the starved run: `no_loss` for flows that lost 4 of about 367 packets,
while full sockets lost 102,518 datagrams.

The rewrite was meant to halve the CPU time of a trace, and did not: the median rose from 11.1 to 13.9 ms, and the ranges overlap only through the starved run. The collectors cost about the same or a little less, for a quarter fewer datagrams.
The controllers cost 1.5 to 1.8 times as much. They now check every proposal, archive every trace and write an audit log; what each adds by itself was not measured.

## What the runs cost

After the last verdict of a 220 s scenario, the final reads and the judging take 2 to 4 minutes on 8 cores. With `--history`, `incident` needed 23 GB of memory, and the file of `peak-failover` had 5.5 GB.
The stand-in network spent 58 to 73 µs of CPU time on a datagram in the long runs.

## After the log of batches and the new rules for links

Build c0e18f4, seven clusters side by side on 1,184 cores at MTU 1500, with fewer machines for the switches than above. docs/performance.md has the figures.

| scenario | seed | gates | misses |
|---|---|---|---|
| `peak` | 625886895 | 0 | 0 |
| `peak`, per-trace arming | 1404555527 | 0 | 0 |
| `peak-failover` | 3792755141 | 0 | 2 |
| `incident` | 1760623117 | 0 | 18: 8 `mark_lost`, 5 `hop_restarted`, 2 `mark_unverified`, 2 omitted sites, 1 `sample_incomplete` |
| `hot-gateway`; `hot-gateway-overflow` | 3145277976; 1591970570 | 0 | 0 |
| `backlog` | 56946772 | 0 | 225 |
| `peak-outage` | 2326909947 | **4 wrong, 106 records not attached** | 7,557 |
| `headroom`, 150 s of arrivals | | stopped | |

- **Too few machines was a mistake.** The lab's CPU time fitted easily, but the machines' tunnels probably did not. `backlog` and `peak-outage` had packets later than the transit bound, so they do not separate the product from the network.
- **`peak-outage` reproduces the failed attachment gate.** One trace, marked at about the start of the outage, stored none of its 106 records at router-1. Its attachment period of 30 s is shorter than the outage. That is a guess at the cause.
- Its three named links each missed about 180 packets, 15 s of the flow. The ledger shows their packets 241 or 242 arriving 11 s after they left.
- **`headroom`** acknowledged 66,897 traces in its first 22 s, 248,049 by 97 s and 365,165 by 232 s. It should have had the larger MTU. The scenario's overload was cut from 10 s to 5 s, and its main period from 640 s to 630 s, to stay within the
  lab's limit of 2 million flows. It judges 5% of its traces against the ledger.
- On 10 machines at MTU 60,000 and slightly earlier builds, `hot-gateway` had been 100% conclusive twice, and `hot-gateway-overflow` 99.96% and 99.94%.

## `peak` at 1943a29d against 03a1d681

Alternating runs on an idle machine with 32 vCPUs, seeds 942788 to 942790. Every gate was zero.

| | 03a1d681 | 1943a29d |
|---|---|---|
| CPU time a trace, ms | 19.93, 19.83, 20.13 | 13.65, 13.79, 13.90 |
| misses of 68,200 | 2, 1, 1 | 0, 0, 0 |
| wait p50; p99, s | 15.3; 35.7 | 15.1; 35.5 |
| loss wait p99, s | 21.2 to 21.3 | 19.5 to 19.9 |
| acknowledgement p99, ms | 55, 43, 41 | 53, 52, 51 |
| memory, sum of the roles' peaks, MiB | 2,685 to 2,940 | 2,686 to 2,708 |

## `peak` at 32fb8991 against 03a1d681

docs/performance.md has the figures of these alternating runs, seeds 531101 to 531103. The ratio of the median CPU times is 0.64. At 1943a29d it had been 0.69, on another VM.
The agents' buffers are 2.5 times those of 0.3.0, and were so at f90c8cfe already; the cause was not isolated. The stand-ins took the same CPU time with both builds.

The tables that these replaced are in docs/performance.md at 91545e14.
