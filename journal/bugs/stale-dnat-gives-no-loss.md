# A stale DNAT rule gave `no_loss`

**Found by** an independent, model-run test of real hosts.

**How it showed.** The gateway translated vm1's public address to vm2. vm1 received nothing, and its inbound trace was `no_loss`, as in 0.4.0.

**Cause.** A translated packet counted as delivered at any NIC that has its new address.

**Fix.** If a packet was marked with a public address of the planned destination, another NIC is a delivery only if it lists that address too, as the backends of a load balancer do. Otherwise the verdict is `delivered_elsewhere`, also if that NIC replies.

**Test.** `TestPublicAddressIsDeliveredOnlyToANICThatListsIt` and `trial/stale-dnat-gives-no-loss`.

**Cost.** One more entry in the inventory lookup for each such port. A healthy flow is `delivered_elsewhere` if the inventory lists the public address for only some of its backends.
