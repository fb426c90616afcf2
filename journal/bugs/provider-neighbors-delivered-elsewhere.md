# Flows between VMs of one provider network were `delivered_elsewhere`

**Found by** an independent, model-run test of real OVN.

**How it showed.** A healthy and a denied flow between two chassis were both said to have left by a wrong port.

**Cause.** The external port is the right way to such a neighbor, but no mark crosses it.

**Fix.** The reason is `mark_lost`. The verdict says that the mark ends at that port, and how to trace the rest. See [expected exits](../expected-exits.md).

**Test.** `TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud` and `ovn/provider-neighbors-delivered-elsewhere`.

**Cost.** None. One trace still covers only one side of the provider network.
