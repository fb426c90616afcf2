# A leader behind an MTU black hole stops all writes

**Found by** an independent, model-run test of partitions.

**How it showed.** With the leader's packets above 1,400 bytes dropped, no trace was accepted for 60 s, and every controller was ready.

**Cause.** Entries and heartbeats have separate streams, and the small heartbeats prevent an election. Readiness is a read.

**Fix.** None. The timeout of Raft streams was expected to stall the heartbeats too, and did not. A transfer of the leadership needs a follower with the whole log, which the fault prevents. Left to try: a leader that stops its member when its own writes fail while its reads succeed. It must not do so on a store that is only slow.

**Test.** `availability/leader-behind-mtu-black-hole-stops-cluster`, expected to fail.
