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

## Details at 0.4.0

The manual has these in shorter form.

### The way of a trace (architecture.md)

1. A controller validates the request, resolves the NIC to its switch, and commits the trace. Only then does it acknowledge.
2. The owning collector subscribes to the first hop, which installs a sampler for the flow and confirms when it is live. Meanwhile it asks the
   hinted switches that are not known to have a standing rule.
3. The collector commits a **grant** of packet IDs, bound to one epoch of that switch. A long sample keeps its last 66 IDs back, because a reboot voids what the switch
   holds. The grants of a trace never overlap and never sum to more than its cap. If a hop may be unarmed, the first grants are of **discovery** packets, which find it.
4. The first hop marks matching packets before its own ACLs, at the trace's rate. Every hop logs each marked packet as it arrives, leaves or is discarded, and from then on
   counts the flow's other packets. The collector subscribes to each switch that a hop names. Marking pauses for 10 s after the agent of one has ended, and while one is not armed,
   unless that is a hop in the middle which arms again and no packet is missing.
5. Each hop reports the first delivery and the first sign of loss at once. Its records wait until the collector fetches them, someone watches the trace, or a
   minute has passed. A fetch, or the last packet, makes it issue a **watermark**: everything that had reached it by then has been processed, and it has so many records.
6. After a sign of loss the collector fetches while marking goes on, and ends it early once the answer is known. When every packet has a proven fate, or at the deadline, it commits the verdict with its evidence. See verdicts.md.
7. Records that arrive later are attached beside the verdict. The rules are then released; they also expire by themselves.
8. The finished trace moves from etcd to the archive.

Where the 16-byte mark does not fit, a packet gets the compact mark, which names no trace. The collector claims the flow at each
receiver, and joins its records to the sender's by fingerprint. No such hop sees a skipped ID, so the collector compares the first and the last hops' counts at growing intervals.

A hop that no mark reaches cannot learn the flow, so on such a link the collector requests **counters** at both ends. They tell lost packets from lost marks.

An agent keeps its records in a memory-mapped **record file**. After a restart of the switch's process the collector fetches those of the ended epoch, and
marking resumes with a new grant.

Replies are a second sample under the same cap. Their first hop is where the forward packets were delivered, and it learns their tuples
from the marked ones. If the flow is idle for 0.2 s, that sampler is opened in advance where the inventory expects the delivery: at the destination's NICs, or else at the
`external` ports of the network's gateways and routers, 16 at most. Each grant is divided by the rates of the two directions, so that they end together, and no sampler gets more than its rate limit can use in the window; replies that keep up get at least a quarter
of the cap, and forward packets a third. If none flow, the forward sample gets the whole cap. For traffic from outside the cloud, each gateway of the network is a first
hop. It holds one ID in advance, if the cap has 8 for each further first hop, and gets more once a packet matches there. When replies enter at several ports, as behind a
load balancer, each sampler holds only the IDs for its next second.

The counts of a wildcard do not cover a wait for a grant, so a sample that lasts under a second can be `sample_incomplete`. A lower `--rate` avoids that.

### Replies (integration.md)

Behind a NAT or a load balancer, other flows have similar tuples, and later the same one. Only a mark shows that a delivered packet is of the traced flow.
An agent that states `follows_deliveries` therefore learns the connections by itself, from the first marked packet that it delivers and before any collector subscribes.
Its sampler for a port matches only their reversed tuples, with their echo identifiers.

For any other agent the collector asks for each delivered tuple, which takes a round trip through the store and a rule. It keeps a wildcard port only if the flow has single
addresses and was not translated, and watches at most 16 single connections. Such an agent misses the first reply of each. A translated tuple is not marked once it has been idle for 20 s, but another flow that takes it sooner is.
An offloading datapath should implement `RequestTracker`. A sampler with `Rule.RequiresRequest` then matches only once a marked packet of its trace has left for its port, and for a ping only the answers to such a packet.
Without it each ping is a connection, the first reply of a ping is missed, and a packet that precedes the first request takes the mark of the first reply.
The evidence accounts for these limits.
