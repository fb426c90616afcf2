# A flooded or mirrored copy made a lost flow `no_loss`

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** The destination received nothing, and all packets "reached" another VM.

**Cause.** Any leave to a port was a delivery.

**Fix.** The plan has the addresses and ports of each direction's destination. A packet for such an address that leaves only by other ports is unproven, as `delivered_elsewhere`.

**Test.** `TestOnlyTheDestinationsPortIsADelivery`, `TestPlanHasThePortsOfBothDestinations`, and `reproducers/connectors/flooded-copy-clears-lost-flow`.

**Cost.** A flow to an appliance, or to an address that the inventory has at another NIC, is inconclusive. Prefixes, addresses behind a load balancer and ports without a name are not checked.
