# A link that lost every reply was not named for a wildcard behind a NAT

**Found by** an independent, model-run test of recorded histories.

**How it showed.** 10 of 35 traces were `mark_unverified`, although no reply was delivered.

**Cause.** Each connection had an exact origin and so its own counter, which was requested only after its one mark had vanished.

**Fix.** The origin of an agent that follows deliveries keeps the flow's wildcard ports, so one counter covers all connections. A suspect link also counts the addresses seen on its parallel links.

**Test.** `TestDeadLinkToOneOfManyLoadBalancersIsNamed`, `TestWildcardOverRoutersNATAndBackendsGetsItsSite`, and the reproducer.
