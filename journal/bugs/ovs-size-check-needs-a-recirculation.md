# Open vSwitch drops marked packets in a pipeline that uses all recirculations

**Found by** a model-run review of [the size check](ovs-drops-marked-packet-at-mtu.md).

**How it shows.** After 4 passes through connection tracking between two tunnels, unmarked packets are forwarded and marked ones are dropped, toward a peer that may have no room for the mark.

**Cause.** The size check forces one more recirculation, and the datapath limits their depth. No field shows that depth to a flow.

**Attempt.** The recirculation was moved behind `check_pkt_larger`, so that only a packet whose mark must go would take it. Small packets then passed the deep pipeline, but `TestMarkDoesNotTakeAPacketAboveTheNextLinksMTU` lost its packets: a branch of that action does not include the caller's output.
Removing every mark toward such a peer needs no recirculation, but would end all traces there. Both are worse.

**Fix.** If the bridge's flows can recirculate a packet more than twice, or in a loop, the agent removes every mark toward such a peer, and logs that.

**Test.** `TestMarkDropsNoPacketInAPipelineThatUsesAllRecirculations`.
