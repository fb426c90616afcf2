# A packet flooded to one other port counted as delivered

**Found by** a model-run review of [the earlier fix](flooded-copy-to-unnamed-port.md).

**How it showed.** The destination was a prefix or a load balancer's address, and its port had left the bridge. The bridge flooded each packet to the one remaining guest, and the verdict was `no_loss`.

**Cause.** The plan has ports only for the requested address. For any other, a single leave to a port was taken for a delivery.

**Fix.** The collector asks its controller whether the port's NIC has the packet's address. Without that or a marked reply from the port, the packet is `delivered_elsewhere`. An external port counts only for an address that no NIC of the network has.
A rule at the port is not named if another NIC has the address. An unanswered lookup gives `tracer_unavailable`.

**Test.** `TestFloodedCopyToTheOnlyOtherPortIsNoDelivery`, `TestOnlyTheDestinationsPortIsADelivery`, and `connectors/flooded-copy-to-only-other-port`.

**Cost.** One round trip to a controller before such a verdict. A healthy flow without traced replies is `delivered_elsewhere` if the inventory lacks its destination's address, as for a container or direct server return.

**Wrong guess.** An unanswered lookup first gave `sample_incomplete` at the last hop, which the simulation's checker refused: no switch is at fault.
