# A flood to exactly one other switch named that switch

**Found by** a model-run review of [the fix for copies](copy-at-other-switch-decides-fate.md).

**How it showed.** The destination's port was missing, and its packets were flooded to one bystander's host. That host was named for dropping them.

**Cause.** The records equal those of a packet that a router drops. Only the sender knows that it floods.

**Fix.** A leave has `is_flooded`. A flooded packet is `delivered_elsewhere` unless a copy ends at the destination's port or switch. The Linux agent sets the flag from OVN's multicast key, and for a Linux bridge from its forwarding database.

**Test.** `TestCopyForTheDestinationDecides`, `TestBridgeReportsAFloodAndThePortsThatAreDown` and `connectors/ovn-flood-names-only-other-host`.

**Cost.** A drop at a router that only a flood reaches is inconclusive. A bridge with a tunnel among its members costs one reading of the forwarding database for each marked packet that takes the tunnel.

**Switches that cannot tell.** Flows of Open vSwitch without OVN do not show a flood, and agents of 0.2.0 report none. Refusing every drop at a switch that the inventory does not list as a router was rejected: that list is optional.
A leave now has `is_routed` if its switch knows that it was no flood, and only one with neither field is refused: unless its peer is the destination's switch, or is a router, gateway or first hop and the
sender is not the destination's switch, or a later hop routed the packet, or that next hop delivered other packets for the address. The statement is in each record, not in the status, because an ended epoch may be that of an older agent. The tests are `TestUnrecordedCopyDoesNotBlameTheOtherSwitch` and `TestLeaveToATunnelIsNotStatedToBeRouted`.

Behind such a switch, a drop at an unlisted backend's host is named only if it is logged at the backend's port, and the link to that host is not. Neither is a router between two of its own NICs. In 2,000 simulated schedules of `--situation protocol_1`, whose inventories list about 60% of the switches, the conclusive share fell from 84.5 to 80.9%. With current agents it stayed at 86.7%.
