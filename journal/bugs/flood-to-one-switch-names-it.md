# A flood to exactly one other switch named that switch

**Found by** a model-run review of [the fix for copies](copy-at-other-switch-decides-fate.md).

**How it showed.** The destination's port was missing, and its packets were flooded to one bystander's host. That host was named for dropping them.

**Cause.** The records equal those of a packet that a router drops. Only the sender knows that it floods.

**Fix.** A leave has `is_flooded`. A flooded packet is `delivered_elsewhere` unless a copy ends at the destination's port or switch. The Linux agent sets the flag from OVN's multicast key, and for a Linux bridge from its forwarding database.

**Test.** `TestCopyForTheDestinationDecides`, `TestBridgeReportsAFloodAndThePortsThatAreDown` and `connectors/ovn-flood-names-only-other-host`.

**Cost.** A drop at a router that only a flood reaches is inconclusive. A bridge with a tunnel among its members costs one reading of the forwarding database for each marked packet that takes the tunnel.

**Still open.** Flows of Open vSwitch without OVN do not show a flood, and agents of 0.2.0 report none. Refusing every drop at a switch that the inventory does not list as a router was rejected: that list is optional, so a plain drop between two VMs of one host would lose its site.
`TestUnrecordedCopyDoesNotBlameTheOtherSwitch` shows it.
