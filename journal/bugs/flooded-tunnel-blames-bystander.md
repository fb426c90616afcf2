# A router that got flooded tunnel packets was named

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** The destination's uplink was down, and a promiscuous router "dropped" every packet.

**Cause.** Every marked tunnel packet on the underlay was an arrival, and `OTHERHOST` a proven drop.

**Fix.** An arrival needs a local outer address. Another packet leaves no record if the host frees it as it came, and a gap otherwise. `PACKET_HOST` was rejected as the test: a member of a bridge or a bond does not see it on its own packets.

**Test.** `TestTunnelPacketForAnotherHostIsNoArrival`, and `reproducers/connectors/flooded-tunnel-blames-bystander`.

**Cost.** A route lookup for each such packet.
