# The rule that dropped a flooded copy was named as the cause

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** The destination's NIC was down, and the verdict was `denied` by another VM's default rule.

**Cause.** The drop of any copy was the packet's, and an error record had no port.

**Fix.** An error has the port for which its copy was bound. One for another port than the destination's is no cause, so the packet is lost at the hop for an unknown reason. So is one whose copies were dropped differently, if the plan does not know its address.

**Test.** `TestOnlyTheDestinationsPortIsADelivery`, `TestDropHasThePortOfItsCopy`, and `reproducers/connectors/flooded-copy-names-bystanders-rule`.

**Cost.** A drop at an appliance's port has no reason. For an address outside the plan, the drop of the only copy is still named.
