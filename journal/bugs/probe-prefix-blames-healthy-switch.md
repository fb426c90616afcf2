# A probe for a prefix named a healthy switch

**Found by** an independent, model-run test of the verdicts, with the example of `hoptrace trace --help`. A test of the page found the same for `*` as the destination port.

**Cause.** The agent sent probes to the first address of a prefix, from 0.0.0.0, or to random ports. The switch really dropped those, but the tenant never sends them.

**Fix.** `normalizeModes` refuses a probe without one source address, one destination address and a destination port. A source port of `*` stays: a guest picks it at random too.
The next step of `no_traffic` suggests a probe only for a flow that can have one.

**Rejected.** Narrowing `*` to the NIC's address would store a request that differs from the one that an idempotency key repeats.

**Tests.** `TestProbeNeedsOneTuple`, and the reproducer.
