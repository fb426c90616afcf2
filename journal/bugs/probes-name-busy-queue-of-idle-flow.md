# Probes named a busy queue that lost no tenant packet

**Found by** an independent, model-run test of [the fix for probes](probes-overflow-queue-and-name-hop.md).

**Symptom.** A queue served 50 packets a second, and another flow sent 48. Probes of an idle flow gave `dropped`.

**Cause.** One drop while the queue held no other probe counted as independent of the probes. But they had built a backlog of tenant packets.

**Fix.** No drop is independent once the probes' delay in that queue has grown by two probe intervals. That first [hid the overflow by another tenant's bursts](probes-miss-queue-overflowed-by-bursts.md).

**Tests.** The reproducer `verdicts/probes-name-busy-queue-of-idle-flow`.
