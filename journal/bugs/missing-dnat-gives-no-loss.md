# An unreachable public address gave `no_loss`

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** A gateway without the DNAT rule sent inbound packets back out. The verdict was `no_loss`, and sent the customer to the path outside the cloud.

**Cause.** An external port was a delivery for any address that was not a private one of the destination.

**Fix.** A direction that the plan ends at a NIC has no delivery at an external port, whatever its address has become. The verdict is `delivered_elsewhere`, and points to the gateway's NAT rule. See [expected exits](../expected-exits.md).

**Test.** `TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud` and `trial/missing-dnat-gives-no-loss`.

**Cost.** None. The control still gets `no_loss`.
