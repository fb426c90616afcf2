# The wait when both directions are traced

## Problem

`peak-both-directions` had an excess p99 of 6.5 to 6.8 s, against 0.2 s for forward traces. The histories show three causes:

1. Each direction had half of the cap, so the trace waited for the one that started later, or had fewer packets because requests were lost.
2. The reply's tuple came from a record, which is late by up to seconds.
3. The reply's sampler is installed only after the first delivery, so two arming delays follow one another.

## Changes

One run each of that scenario with 100 s of arrivals, at scale 0.04 with seed 1: 880 traces on 2 cores. Tags differ between runs, and so do the drawn delays.

| step | excess p50 | excess p99 | wait p99 | store writes of a healthy trace |
|---|---|---|---|---|
| half of the cap each | 1.20 s | 6.74 s | 28.5 s | 11 |
| grants divided by the measured rates (cause 1) | 0 | 2.24 s | 24.7 s | 8 |
| and deliveries in statuses (cause 2) | 0 | 1.83 s | 24.2 s | 8 |

The final code, with seed 2, had 1.87 s. Its first version gave slow replies the IDs that forward packets could not take while the replies' reserve was kept, and
trusted a rate after one mark: replies at a tenth of the rate limit then took 42 s instead of 32 s in the virtual-time test.

A forward trace has the same grants and writes as before. Replies keep at least a quarter of the cap while they may still come at half the rate limit.
Statuses now name the previous switches too, so per-trace arming finds a path from both ends: 34.5 s instead of 36.2 s in the virtual-time test.

## What remains

The target of 1 s is missed. Forward packets use the time in which the reply's sampler is installed, so cause 3 costs half of that delay. On a lossy path the number of
replies is also random, by about 0.5 s of marking, and the reference draws its own.

Installing the reply's rule at submission was calculated and not built (`experiments/reply-arming.py`):

| reply origins that are predicted | excess p99 |
|---|---|
| none | 2.1 s |
| VMs in the inventory | 1.9 s |
| and gateways, with a rule at each of the network's | 1.8 s |
| and the backends of load balancers | 1.2 s |

The inventory does not know a load balancer's backends, and 30% of the traces end at one. The gain that is within reach is 0.3 s, for wider rules at the busiest switches.

## The wait after the first reply

On OVN under QEMU, 2 of 24 healthy traces of three bulk TCP connections were `sample_incomplete` for their replies. The guess was that the datapath could not mark some acknowledgements;
the evidence had `datapath_unmarkable_count` 0 in all 24. A reply sampler starts with one ID, so that a single reply can be marked. That mark began the period, and the next grant
followed after a status and a store write: 1.0 and 1.3 s in the two traces, and under 0.7 s in the others. A flow counter starts at its connection's first mark, so the other two connections had none then.

| option | result |
|---|---|
| A larger first grant | Not built. A one-way flow would lose those IDs, and a slower write would still outlast them. |
| Leave the first packet out in the proof | Not built. The grant would not have declared it, and each trace would store another step group. |
| The first ID of every wildcard's reply origin is a discovery ID | 20 backends were inconclusive, because the waits of the later ones lie in the period of the first. At 3 marks a second it only delayed the period. |
| **That, if the flow is already sending, has one exit and 10 or more marks a second** | Chosen. With a store delay of 300 ms, 6 of 6 simulated traces are `no_loss`, from 0. |

The replies of that wait are now before the period, like those before the sampler opened. If the flow began during the trace they still count as missed.

Under a heavier load, 1 of 28 traces still failed, now forward: late grants paused marking for 1.9 s in the middle of the sample. The counts covered that pause, but not the 3.8% before each connection's
first mark and after its last, and the proof had only the totals, so it took those packets for the pause's. The sampler now reads the counters of its marked connections at both ends of a pause, and reports how many of
the pause's packets lie between two marks of their connection (`enclosed_matches`). A connection that exists only in the pause stays uncovered. With 16 connections and a store outage of 5.5 s,
6 of 6 simulated traces are `no_loss`, from 0. Counting the packets without a flow counter in the kernel would have explained only those before the first marks, which were 41 of 405.
