# Staying conclusive during maintenance

## Problem

Half of the traces of migrating VMs were inconclusive. To find the causes, the simulation ran one default trace (300 packets, both directions) over three hops, with the event at 16 times that span its sample.
Rules took 1.5 s at the median. The flow had one connection or 20, and the links were Geneve or plain VXLAN.

| healthy flow | `no_loss` before | after | cause, and the change |
|---|---|---|---|
| The source migrates | 35 of 64 | 64 | Too few IDs were left for a new sample. The replies now leave it those, or the sample ends with the migration. For 20 connections, a new network at the same next hop was not taken for a reroute. |
| The destination migrates | 15 of 64 | 63 | A sample of replies could not begin again. Deliveries at the old host counted as unwatched. The new sampler's first ID was above those that the old one returned. |
| A router is drained, and stops 1 s later; Geneve | 16 of 16, median 18 s | 16, 9 s | Marking paused for 10 s for a switch that the flow had left. A round after the reroute now shows that. |
| The same, VXLAN | 4 of 16, median 67 s | 11, 9 s | Its records were needed for the join. That round fetches them, unless they take over 0.7 s. |
| A router's agent restarts; one connection, VXLAN | 13 of 16 | 16 | Replies passed it unlogged, so nothing claimed them. Marking now waits for its rule. |
| The same, 20 connections, both links | 21 of 32 | 27 | The link to the router counted as silent, and the pause for its counters kept it silent for 1.3 s. |
| The first hop's agent restarts; 20 connections | 17 of 32 | 30 | The same pause. Also, the disclosed restart ended at the first logged reply, before the sampler had opened. |

The changes were measured together; each row names those that address it. Of 10,000 schedules with `--situation any`, 80.95% were conclusive before and 80.97% after, because their caps are small. The same two failed.

## A late migration

Nothing marks or counts a port's packets until the sampler at its new switch opens, so a sample must lie on one side of that gap.

| option | why or why not |
|---|---|
| Leave the gap out of the period, like a restart of the first hop | It needs a weaker gate, and a migration's blackout is real loss. |
| Keep 66 IDs for each direction in every trace | Every calm trace would have a smaller sample. |
| **End the sample, and declare the new switch's packets as discovery packets** | Every premise holds for the stated period, and a new host that drops the flow is still named. The verdict says nothing about the migration. |

## What failed

[Joining compact marks across an unreachable hop](experiments/join-across-unreachable-hop.patch) gave 16 of 16 in the VXLAN row. But the verdict then came before a restarted agent was back, and in 4 of 10,000 schedules
with `--compact-links` its late records were never attached.

Lifting the pause at every link that has only just become silent also saved late reroutes under per-trace arming, but made two healthy wildcards of the tests inconclusive. It is lifted only after a restart, and the table was measured before that restriction.

## Left open

A packet that is marked in the 10 ms between the end of a later hop's agent and the pause is unproven. Later packets replace it only if the counts are complete and it is provisional. With an outage of 3 s at the router, 29 of 32 traces of one
connection and 16 of 32 of 20 connections gave `no_loss`; some of the latter were too late for a new sample. With all three agents upgraded in turn, 19 of 32 did. An agent that announced its shutdown would let marking pause first.
