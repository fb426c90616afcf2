# Open vSwitch kept a measured MTU for as long as its agent was stopped

**Found by** a model-run review of [the size check](ovs-drops-marked-packet-at-mtu.md).

**How it showed.** The underlay's MTU fell while the agent was stopped, and every full-size marked packet was lost from then on.

**Cause.** The flows with each peer's limit had no timeout, and only the agent measures.

**Fix.** Partial. They expire after `--rule-timeout`, and the limit of `--min-underlay-mtu` then applies. An agent that exits withdraws them at once.

**Why the rest has no fix.** A switch learns that a path's MTU has fallen only from the loss of a packet, its own echo or a marked one. Any mark that adds bytes above a guaranteed MTU is therefore lost for some time after a fall:
0.6 s with a running agent, and until the flows expire with a killed one. OpenFlow has no flow that ends with a controller's connection. Only a mark without bytes, or no mark above `--min-underlay-mtu`, has no such time.

**Test.** `TestMeasuredMTUExpiresWithoutAnAgent` and `TestStoppedAgentLeavesNoMeasuredMTU`. `TestMarkDropsNoPacketIfTheMTUFallsWithoutAnAgent`, which sends before the timeout, is expected to fail: no flow can learn of a drop further on.

**Cost.** Once the agent has exited, or 20 to 30 s after it was killed, large packets lose their marks at this hop, and each marked packet is recirculated.
