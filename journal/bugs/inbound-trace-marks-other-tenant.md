# An inbound trace marked another tenant's packets

**Found by** an independent, model-run test of the verdicts: `tcp * -> 10.0.0.4` for an idle VM named another tenant's host and rule.

**Cause.** A packet at a gateway's `external` port has no network yet. `addGatewayOrigins` fell back to the private address, which other networks of that gateway have too.

**Fix.** `validateExternalAddress` refuses the request unless the address identifies the network. It also refuses a private address that is another network's public one, and a public
address that another tenant lists. A private address that no other network of those gateways has still works.

**Rejected.** Refusing every private address at a shared gateway needs no search, but breaks clouds whose tenants have disjoint ranges. Matching on the network at the gateway needs its numeric
identifier, which the inventory lacks.

**Cost.** Such a request reads the networks, and the address index of those that share a gateway, until it finds a match. The refusal tells the caller that some other network has the address.

**Tests.** `TestInboundTraceNeedsAnAddressThatIdentifiesItsNetwork`, and the reproducer.
