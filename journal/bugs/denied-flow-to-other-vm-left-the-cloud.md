# A denied flow to another VM's floating IP gave `no_loss`

**Found by** an independent, model-run test of real OVN.

**How it showed.** The packets crossed the provider network to the receiver's chassis, which denied all. The verdict said that all had left the cloud.

**Cause.** The plan had only the destination's private addresses, so its public one passed for an address outside the cloud.

**Fix.** The plan and the inventory's answers have public addresses. An external exit toward one is `mark_lost`, and the next step is to trace the rest from the receiving VM. See [expected exits](../expected-exits.md).

**Test.** `TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud` and `ovn/denied-flow-to-other-vm-left-the-cloud`.

**Cost.** A healthy flow that crosses the provider network to another VM is inconclusive from its sender.
