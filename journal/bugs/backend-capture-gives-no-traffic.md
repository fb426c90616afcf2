# A tuple from a load balancer's backend got advice that could not help

**Found by** an independent, model-run test of the reports.

**Symptom.** `no_traffic`, with `*` and `--probe` as the next step. `--probe` was also offered for flows for which it is refused.

**Cause.** An inbound trace watches the source's NIC, where a translated tuple does not occur, and the advice ignored both that and the flow.

**Fix.** For an inbound trace the next step says to trace the client's own tuple. A probe is offered only for single addresses with a destination port. The verdict stays `no_traffic`, which is true of the watched port.

**Cost.** None.

**Tests.** `TestNoTrafficAdvisesOnlyWhatCanHelp`, and the reproducer.
