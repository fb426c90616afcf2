# Open vSwitch kept a measured MTU for as long as its agent was stopped

**Found by** a model-run review of [the size check](ovs-drops-marked-packet-at-mtu.md).

**How it showed.** The underlay's MTU fell while the agent was stopped, and every full-size marked packet was lost from then on.

**Cause.** The flows with each peer's limit had no timeout, and only the agent measures.

**Fix.** Partial. They expire after `--rule-timeout`, and the limit of `--min-underlay-mtu` then applies.

**Test.** `TestMeasuredMTUExpiresWithoutAnAgent`. `TestMarkDropsNoPacketIfTheMTUFallsWithoutAnAgent`, which sends before the timeout, is expected to fail: no flow can learn of a drop further on.

**Cost.** Once the agent has been stopped for 20 to 30 s, large packets lose their marks at this hop, and each marked packet is recirculated.
