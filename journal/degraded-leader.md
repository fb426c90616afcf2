# Followers replace a degraded leader

## Problem

Raft keeps a leader while its heartbeats arrive. They are small and touch no disk. A leader with an fsync of 200 ms stayed, and delayed verdicts by up to 22 s under load.
One behind an MTU black hole stayed, no write succeeded for 60 s, and every controller was ready.

## Options

| option | result |
|---|---|
| The leader transfers its role when its own writes are slow | Not built. It cannot tell a slow cluster from a slow self without asking the others, and behind a black hole it cannot ask: a TLS handshake has large packets. A transfer also needs a follower with the whole log. |
| One follower forces an election | Not built. If the other follower has a longer log, it loses, and the old leader has the longest. |
| Compare round trips | Rejected. The leader has the most work, so under overload every leader would be the slowest. |
| **A quorum of followers agrees, and then ignores the leader** | Chosen. Discarding messages is always safe in Raft, and an ordinary election picks the best log. |

Every voter probes every other twice a second, with 10 KiB each way, and measures a synchronized write of its own. A peer is degraded after 1.5 s in which each probe timed out, or reported
a disk latency above 50 ms and above four times the prober's. The answers list whom the peer finds degraded. A quorum that agrees, and whose members find each other healthy, acts. So equal
faults everywhere move nothing. For a slow disk a transfer is tried first, because it needs no election timeout.

A controller of 0.3.0 refuses the probe, which counts as healthy.

## Results

Three controllers as processes. `strace` delayed the synchronizations, under about 50 submissions a second.

| fault at the leader | until a follower reports another leader | `/readyz` of the old leader |
|---|---|---|
| Packets above 1,400 bytes from it are dropped | 3.2 and 3.9 s; never before | Fails, and names the cause |
| Those to it are dropped | 3.3 and 3.8 s | The same |
| Each fsync takes 100 or 200 ms | 3.0 s in three runs | Not measured |
| Each fsync of all three takes 200 ms | No change in 20 s | Succeeds. The followers' reads took over its 1 s |

In `failover --scale 0.4` only the slow disk made the followers act, and every gate was zero.

Readiness does not use the failure of heartbeats: over the quota all controllers would leave the load balancer, and reads still work there.
