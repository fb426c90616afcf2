# A routed flow gave `no_traffic` if the receiving VM was given

**Found by** an independent, model-run test of real OVN.

**How it showed.** A denied flow between two subnets of a tenant was watched at the gateways, which it never passed.

**Cause.** The source was searched only in the receiver's network.

**Fix.** It is searched in the tenant's other networks too, except those that have the destination address themselves. If several remain, the request is refused and names the VMs. A verdict without traffic names the NIC that was watched.

**Test.** `TestPlanWatchesWhereTheRequestedFlowCanEnter` and `ovn/routed-source-gives-no-traffic`.

**Cost.** A client behind a VPN whose address the tenant also has in the cloud must be traced with a source prefix.
