# A flood for a NIC that was down named the gateway

**Found by** an independent, model-run test of [a fix](flood-to-gateway-hides-denial.md), which caused it.

**How it showed.** The port of a VM with an unlisted public address, or of a tenant's firewall, went down. The bridge flooded the flow to the only gateway, whose rule was named.

**Cause.** A NIC that is down was taken for a bystander, and every public IPv4 address for one outside.

**Fix.** The gateway is not on the path if the flood met such a NIC, or if the source is a public IPv4 address, which may share a subnet with the destination.

**Cost.** A real denial at the gateway is `delivered_elsewhere` in both cases.

**Test.** `TestFloodToTheOnlyGatewayIsOnThePathOfAnOutsideAddress`. Its case of a bystander that is down had asserted the denial, for the same records.

**Open.** If the next hop's port has been deleted, the records are those of a flood for the gateway, which is then named.
