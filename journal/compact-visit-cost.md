# What a visit costs the agent

## Problem

In a profile of `peak-vxlan` at full size, the agents' hooks took 32% of the stand-ins' CPU time. Holding a compact visit took 9 points of that, the fingerprint rings 4, the
outer header 3 and the sent keys 2. Nearly all of it was cache misses: with 5,000 traces, the state of each has left the cache when its next packet comes.
A held visit took three allocations and four maps, and was in up to three lists. `hot-gateway-vxlan` overloaded its gateway, so that [the marks were slowed](overloaded-switches.md).

All changes below are in the agent. None is in the stand-in.

## Options for the held visits

| option | result |
|---|---|
| Recycle smaller visits, and keep the lists | Not built. Each visit would still touch its neighbours in the lists, and the counters of the visit that it evicts |
| Hold nothing, and replay a second claim from the first trace's log | Not built. The log lacks the state of a request's connection, has gaps, and ends with its trace |
| **A circular buffer for each flow that one claim matches** | Chosen. The flow counter finds it, and a visit writes one cache line without a pointer |

Such a **series** has what its visits share: one arrive and up to two outcomes. A second claim, a key, a flood or an unknown outcome turns its entries into ordinary held visits, so the rules for those exist once.
A visit expires after 10 s or 32,768 later ones, which now include unclaimed ones. `TestSeriesChangesNoAnswer` compares every message of an agent with series and of one without, for random calls.

Flows that several traces claim, deliveries of a shared claim, fragments and datapaths with an offload keep the ordinary visits. Their cost does not grow with the traces either.

## Each change by itself

`go test ./agent -run '^$' -bench GatewayVisit -benchtime 1000000x` passes the marked packets of 5,000 traces in turn. Three runs of each commit in alternation, on a busy AMD EPYC VM.

| µs for a visit, after adding | Geneve | VXLAN | other evidence |
|---|---|---|---|
| Nothing | 2.2, 3.0, 3.4 | 8.2, 8.1, 8.9 | 1,240 bytes allocated for a compact visit |
| Series, and events of 56 bytes with an interned drop | 2.8, 2.6, 2.8 | 5.3, 5.0, 5.0 | 380 bytes. `arriveCompact` fell from 10.3% to 6.0% of the stand-ins at `--scale 0.12` |
| The flow counter remembers its outer header | 2.6, 2.9, 2.4 | 5.4, 5.4, 5.8 | The benchmark has no header. Interning fell from 1.6% to 0.5% of the stand-ins |
| A table's levels are a linked list | 2.8, 2.6, 2.1 | 4.7, 5.4, 4.6 | Within the noise |
| A hook first reads all lines that it will need | 2.3, 2.3, 1.8 | 4.0, 3.4, 3.4 | |
| A queue before the rings | 2.0, 1.6, 1.5 | 4.0, 4.2, 3.5 | It replaced a pointer to the ring in each series. The rings fell from 12.1% to 5.3% of `BenchmarkTenantTraffic`'s traced process |
| One table for the sent keys | 2.1, 1.8, 1.8 | 4.3, 4.2, 3.4 | `reserveKey` took 0.39 and 0.55 µs, against 0.57 and 0.58. The second generation that it saves begins after a minute, and was not measured |

Reading the sampler's slot before the flow counter's was not measured by itself.

The **queue** exists from 16 rings on. A hook tests only the Bloom filter and appends to it; a timer, and each query, move its entries into the rings in batches of 32, one step for all at a time.
A full queue sends a packet to its ring directly, so one flow's burst costs no other its entries. A single log for all flows was rejected for that reason [before](fingerprint-rings.md).
It takes 160 KiB, and about 6% of the untraced flows are now hashed.

## Result

An idle VM with 32 vCPUs, 5,000 traces through one gateway. Every gate was zero, and no datagram was lost.

| scenario | seed | conclusive | wait p50 | excess p99 | stand-ins, µs a datagram |
|---|---|---|---|---|---|
| `hot-gateway-vxlan` before | 71003 | 60% | 32 s | infinite | |
| `hot-gateway-vxlan` | 71003, 71004, 71005 | 100% each | 15.2, 14.8, 15.4 s | 0.48, 0.51, 0.49 s | 51, 52, 55 |
| `hot-gateway` | 71003 | 100% | 15.0 s | 0.20 s | 47 |
| `hot-gateway-vxlan` as the first run on a new VM | 71003, twice | 100% each | 24.2, 19.5 s | **14.6, 5.4 s** | 53, 56 |

On a new VM, the vCPUs waited 12 s or more for their host, against about 1 s in later runs. I take that for the host's page faults. The gateway's queue then really reached half, and it slowed the marks.
A wrong guess was that the seed mattered. `peak-vxlan` was not rerun at full size for this entry.

## Tenant traffic: both goals are missed

One run of `BenchmarkTenantTraffic/rate` each, on a busy machine. The first has the series and the linked levels, which its Geneve packets hardly use.

| change of the rate | untraced | its forwarding thread | every flow traced | its forwarding thread |
|---|---|---|---|---|
| Before the queue | -7.3% | -2.2% | -34% | -28% |
| With all changes | -8.3% | -2.1% | -26% | -16% |
| Goal | -2% | | -10% | |

| share of the process's samples, % | untraced | traced | what stands in the way |
|---|---|---|---|
| The signature of each new trace's grant | 1.6 | 1.6 | One ECDSA verification for each of 170 traces a second, which all begin at this one switch |
| The other work of those requests | 1.7 | 2.4 | |
| The check for stalls | 1.2 | 1.1 | It reads all 5,000 samplers twice a second. Each process runs a fifth of the time, so the benchmark counts every timer five times |
| Slots of samplers and flow counters | 1.0 | 5.6 | One cold line each for the sampler, and for the counters at both switches. `no_loss` rests on those counts |
| Fingerprints, their queue and the rings' refills | | 7.1 | A hash and a reading of the clock at both ends, and 150 ns to move an entry |
| Garbage collection | not sampled | 2.2 | |

The requests alone exceed the goal for untraced flows, because the agents share the one core with forwarding. Cold slots and requests together reach the goal for traced ones.
