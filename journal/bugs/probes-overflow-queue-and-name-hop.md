# `--probe` overflowed a queue by itself, and named the hop

**Found by** an independent, model-run test of verdicts.

**How it showed.** A flow of 40 packets a second crossed a queue that serves 50, and lost nothing. 30 probes a second gave `dropped` with `queue_full`.

**Cause.** Probes add load and yield to tenant packets, but a queue's drop of a probe counted like that of a tenant's packet. A receive queue named the link before it in the same way.

**Fix.** The premise `NotCongestedByProbes`. A queue is named if the counts miss 3 of the tenant's packets there. Otherwise it must have dropped a probe while it held no other of the trace, and must not have spared so many of the tenant's packets that chance explains it less often than 0.1%. The last condition covers the probes of other traces.

**Test.** `TestProbesNameOnlyAQueueThatOverflowsWithoutThem`, and the reproducer.

**Cost.** A slow queue on the path of an idle flow gives `sample_incomplete`, with the switch and the advice to lower the rate.

**Not covered.** A policer that probes alone exceed logs `rate_limit`, which is still named. No switch that sends probes has one. On an idle flow, the probes of another trace pass for other tenants' load.
