# A flood to the only gateway hides its denial

**Found by** an independent, model-run test of the Linux agent's fixes.

**How it showed.** A denial at the gateway gave `delivered_elsewhere`.

**Cause.** Since floods are reported, every end at a switch that the inventory does not have for the destination is ambiguous. A gateway is such a switch for an outside address.

**Fix.** The plan and the evidence have `sole_gateway_id` if the network's routers and gateways are one switch. That switch is the destination's for a packet that was flooded only to it, if the request names its public address and no NIC has that.

**Rejected without a run.** Listing all gateways as the destination's switches would name one that is a bystander of a flood for a router, or of one whose real exit is the sender's own host. A private address, or one of the sender's IPv6 subnet, can be an unlisted address of a NIC whose port is missing.

**Test.** `TestFloodToTheOnlyGatewayIsOnThePathOfAnOutsideAddress`, `TestPlanHasAGatewayOnlyIfItIsTheOnlyExit` and `connectors/flood-to-gateway-hides-denial`.

**Still open.** With several routers or gateways, a copy for another host or NIC, a wildcard or a private address, the verdict stays `delivered_elsewhere`.
