# A rule was installed long after its trace had finished

**Found by** the simulation, and on real processes by an independent, model-run check of recorded histories.

**Symptom.** A switch that was paused for 80 s read a `Subscribe` from its socket, and kept the rule for a whole lease.

**Cause.** A lease counted from when the agent read it.

**Fix.** Each message has `connection_age`. The agent compares it with the promptest recent message of the connection, shortens the leases by the difference, and ignores a request that has outlived its lease. Wall clocks were rejected, because nothing else depends on them.

**Cost.** About 7 bytes a message. An agent of 35bfb27 ignores the field.

**Tests.** `TestLeaseCountsFromTheSendTime`, the saved schedule `leaked-rule-1`, and the reproducer.
