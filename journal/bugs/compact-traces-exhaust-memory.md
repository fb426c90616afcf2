# Traces of one flow over VXLAN took quadratic memory

**Found by** an independent, model-run test of the limits.

**How it showed.** 600 traces of 10 flows took 8 GiB at the collector and filled the routers' buffers.

**Cause.** Each visit was copied into every trace that claimed its flow.

**Fix.** With more than 4 claims of a selector, or beyond a limit of its own, a trace gets only the visits that it names: [claims by key](../claims-by-key.md). The traces now take 593 MiB, and all are `no_loss`.

**Test.** `limits/compact-traces-exhaust-memory`, `TestTraceAmongManyOfItsFlowLogsOnlyTheVisitsOfItsKeys` and `TestManyTracesOfOneFlowOverCompactLinks`.

**Cost.** Such a trace sends each hop up to 5 requests a second. An agent holds up to 65,536 more visits. With a collector of 0.4.0, more than 4 traces of one flow are `records_incomplete`.
