# A healthy link was named if the network listed 16 routers

**Found by** an independent, model-run check of recorded histories: after a gateway failover every packet was delivered, and the link to the old gateway was named.

**Cause.** The plan kept the first 16 hints, routers before gateways, so the standby was never asked.

**Fix.** The plan has every hint. The collector arms the first 16 at the start, and all once packets vanish. Its limits on switches and epochs hold the longest lists that the inventory accepts;
a hint beyond them counts as arming, which withholds the claim.

**Rejected.** Recording the truncation alone would have left no link of such a network nameable.

**Cost.** When packets vanish, the collector connects to every router and gateway of the network.

**Tests.** `TestPlanHasEveryRouterGatewayAndDestination`, and the reproducer.
