# A leader behind an MTU black hole stops all writes

**Found by** an independent, model-run test of partitions.

**How it showed.** With the leader's packets above 1,400 bytes dropped, no trace was accepted for 60 s, and every controller was ready.

**Cause.** Entries and heartbeats have separate streams, and the small heartbeats prevent an election. Readiness is a read.

**Fix.** The followers probe the leader with large messages, and [elect another](../degraded-leader.md). The timeout of Raft streams had been expected to stall the heartbeats too, and did not.

**Test.** `availability/leader-behind-mtu-black-hole-stops-cluster`.
