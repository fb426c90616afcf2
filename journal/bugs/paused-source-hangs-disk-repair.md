# The repair of a disk waited without end for a paused source

**Found by** an independent, model-run test of partitions.

**How it showed.** A controller with an empty disk was still copying 90 s after its source had been stopped, while three others served.

**Cause.** `peerIdleTimeout` had no effect, for [the same reason](healed-partition-keeps-cluster-down.md). The stopped process's kernel answers keepalives.

**Fix.** `addIdleTimeout` also covers the peer client.

**Test.** `TestCopyFromASilentSourceFails`. In the tester's script, the controller is now ready after 11 s.
