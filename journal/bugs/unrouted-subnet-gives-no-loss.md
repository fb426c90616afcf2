# A flow to a detached subnet of the tenant gave `no_loss`

**Found by** an independent, model-run test of real OVN.

**How it showed.** Packets for a VM of the same tenant took the default route out of the cloud. The verdict was `no_loss`.

**Cause.** A destination was searched only in the sender's network and among public addresses, and each logical switch is a network.

**Fix.** `FindAddressOwners` also searches the tenant's other networks. An external exit for such an address is a delivery only if a marked reply came from there, as through a VPN. See [expected exits](../expected-exits.md).

**Test.** `TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud`, `TestPlanHasADestinationInAnyNetworkOfTheTenant` and `ovn/unrouted-subnet-gives-no-loss`.

**Cost.** A submission whose destination is not in its network reads one address bucket for each network of the tenant, in one request. A one-way flow through a VPN is inconclusive if the tenant has its address in the cloud too.
