# An overload that begins during a probe trace is attributed to the probes

**Found by** an independent, model-run test of [an earlier fix](probes-name-busy-queue-of-idle-flow.md).

**Symptom.** Another tenant overloads a queue from 2 s into the trace. 213 of 300 probes are dropped there, and the verdict is `sample_incomplete` at that switch. 0.2.0 named it.

**Cause.** A backlog that grows and never drains looks the same whether the probes or another flow built it.

**Fix.** Open. Left to try: pause the probes, and see whether the backlog drains. The earlier fix stays, because without it a queue that loses no tenant packet is named.

**Tests.** The reproducer `verdicts/probes-miss-overload-that-begins-later` is expected to fail.
