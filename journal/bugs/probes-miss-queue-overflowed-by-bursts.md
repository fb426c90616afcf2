# Probes no longer named a queue that another flow's bursts overflowed

**Found by** an independent, model-run test of [an earlier fix](probes-name-busy-queue-of-idle-flow.md).

**Symptom.** 40% of the probes were dropped with `queue_full`, and the verdict blamed the probes.

**Cause.** Every growth of the backlog was attributed to them.

**Fix.** A backlog that drains while the probes go on is not theirs.

**Tests.** The reproducer `verdicts/probes-miss-queue-overflowed-by-bursts`.
