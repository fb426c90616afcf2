# A bridge port that was down gave `delivered_elsewhere`

**Found by** an independent, model-run test of the connectors, as a lead.

**How it showed.** The destination's port was down, and the verdict said only that another VM got the packets.

**Cause.** A bridge forgets the addresses of a port that goes down (`br_stp_disable_port`), and floods their frames to the ports that forward. The kernel has no event for the omitted one.

**Fix.** If a bridge has a port that is down, the agent looks up the frame's destination in its forwarding database. For a flood it records `port_down` at each such port of that network, and the destination's decides.

**Test.** `TestBridgeReportsAFloodAndThePortsThatAreDown`, and `connectors/flooded-copy-clears-lost-flow`, which now requires that reason.

**Cost.** One reading of the database for each marked packet on such a bridge. Until the next refresh shows the port as down, packets are `delivered_elsewhere`.
