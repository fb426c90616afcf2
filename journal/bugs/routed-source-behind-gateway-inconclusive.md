# An inbound trace was inconclusive if the provider routes between the tenant's networks

**Found by** an independent, model-run test of real hosts.

**How it showed.** Two networks with global IPv6 subnets had a gateway each. A healthy and a denied flow were both `delivered_elsewhere`, with an action for the sender's healthy host. 0.4.0 gave `no_loss` and `denied`.

**Cause.** A source in another network of the tenant was always watched at its NIC, and the mark ends at an external port.

**Fix.** The receiver's gateways are watched if both networks have gateways and share no gateway and no router, unless the source must be translated or the gateways cannot attribute the destination.
Otherwise an exit at an external port for a global address is `mark_lost`, whose next step is a trace at the receiver's gateways.

**Test.** `TestPlanWatchesWhereTheRequestedFlowCanEnter`, `TestGlobalAddressInAnotherNetworkIsPublicInThePlan` and `trial/routed-source-behind-gateway-inconclusive`.

**Cost.** Networks with separate gateways and routers that are peered inside the overlay give `no_traffic` for an inbound trace, as in 0.4.0. The verdict names the watched ports.

**Open.** With a gateway in common, the inventory cannot tell one distributed router from two that the provider connects: `trial/routed-source-behind-shared-gateway-inconclusive`.
