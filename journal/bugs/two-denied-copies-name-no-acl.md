# No ACL was named if two copies of a packet were denied

**Found by** an independent, model-run test of the fixes for copies.

**How it showed.** A flow to a provider network gave `dropped, unknown` if a bystander's ACL dropped its own copy. A denied flow from a migration's target host gave `delivered_elsewhere`.

**Cause.** Any two different drops of one hop voided each other. A drop at the destination's port on one host and a drop without a port on the other were taken to contradict each other, although they had the same rule.

**Fix.** A NIC's drop no longer voids that of the external copy, for an address that no NIC has. Two hosts that deny by the same rule agree, and the inventory's is named.

**Test.** `TestCopyForTheDestinationDecides`, `connectors/ovn-two-denied-copies-name-no-acl` and `connectors/ovn-migration-hides-denial`.

**Rejected.** Giving every egress denial its port would also fix the migration, but a denial at an appliance's port would lose its rule.
