# A flooded copy counted as a delivery at an unnamed port, or for an unplanned address

**Found by** a review of the fix for flooded copies.

**How it showed.** A packet that never reached its destination's port was `delivered`.

**Cause.** A port without a name, and any port for an address that the plan lacks, was taken to be the destination's.

**Fix.** A planned address needs its own port. For another address, a packet that leaves by several ports is delivered only if a marked packet with that source address came from one of them, or if the address is public and the port external. A flood to exactly one port needed [a lookup](flooded-copy-to-only-other-port.md).

**Test.** `TestFloodedCopyToAnUnnamedPortIsNoDelivery` and `TestOnlyTheDestinationsPortIsADelivery`, and `reproducers/connectors/flooded-copy-clears-flow-to-prefix`.

**Cost.** A healthy flow is `delivered_elsewhere` if its destination is on Open vSwitch without `external_ids:hoptrace-port`, or if it is a mirrored or flooded flow to a prefix or a backend without traced replies.
