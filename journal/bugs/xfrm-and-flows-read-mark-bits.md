# An xfrm policy or a flow of Open vSwitch changed a marked packet's fate

**Found by** an independent, model-run test of the connectors, as a lead.

**How it showed.** With a policy for one value of `skb->mark`, or an ACL on `pkt.mark == 0`, only the marked packets of a flow were lost. One that misses an IPsec policy would leave unencrypted.

**Cause.** The agent looked for readers of its bits only among rules and tc filters.

**Fix.** It also lists the xfrm policies, and asks each bridge for the flows that match one of its bits. That request skips all other flows by their masks, so it needs no dump of OVN's tables.

**Test.** `TestMarkedPacketMatchesTheSamePolicyOfXfrm`, `TestOnlyFlowsOnTheGivenMarkBitsAreListed` and `connectors/ovs-flow-reads-mark-bits`.

**Cost.** One listing of the policies and 32 requests to each bridge at every refresh, which a paused `ovs-vswitchd` delays by 1 s. Beside such a flow the slot is in `skb->tc_index`, so a packet that finds no cached flow is a gap.

Actions and eBPF programs [followed later](program-or-action-reads-mark-bits.md).
