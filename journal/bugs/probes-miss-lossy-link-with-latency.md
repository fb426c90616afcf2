# Probes no longer named a slow, lossy link

**Found by** an independent, model-run test of [the fix for probes](probes-overflow-queue-and-name-hop.md).

**Symptom.** A link with 70 ms of latency lost 15%, and its receiver once discarded 5 packets of another flow. 2 or 3 of 6 traces said that the probes may have filled a queue.

**Cause.** Any discard of the receiver's NIC stood for every vanished probe.

**Fix.** The queue explains the probes only if the NIC discarded at least as many packets.

**Tests.** The reproducer `verdicts/probes-miss-lossy-link-with-latency`.
