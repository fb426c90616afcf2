# A firewall rule on the agent's bits of `skb->mark` dropped marked packets

**Found by** a review of the manual's limits.

**How it showed.** With `meta mark & 0xffff0000 != 0 drop`, only the marked packets of a flow were lost.

**Cause.** The agent checked only routing rules.

**Fix.** At each refresh the agent reads the rules of nftables, iptables-nft and iptables-legacy, and the tc filters. While one reads its bits, it keeps the slot in `skb->tc_index`, which none of them can read. The first fix stopped tracing on such a host. `skb->tc_index` cannot be the default: an upcall of Open vSwitch and a tc filter that accepts a packet erase it, and nftables cannot select packets for rule tracing by it.

**Open.** eBPF programs, which only `CAP_SYS_ADMIN` may read, and the time until the next refresh. Flows of Open vSwitch [followed later](xfrm-and-flows-read-mark-bits.md).

**Failed attempt.** Taking an operator's eBPF filter for a reader, unread, made the test below pass. But a filter that only accepts packets then erased `skb->tc_index`, and a healthy delivery became a gap. That would end tracing on hosts with such ordinary filters, so it was undone.

**Test.** `TestRuleOnTheAgentsMarkBitsDropsNoTracedPacket`, `TestFilterOnTheAgentsMarkBitsDropsNoTracedPacket`, `TestAgentAvoidsItsMarkBitsOnlyWhileARuleReadsThem`, `TestLegacyRuleIsAReaderOnlyIfTheAgentsBitsChangeItsResult`, and `reproducers/connectors/tc-filter-reads-mark-bits`. `TestProgramOnTheAgentsMarkBitsDropsNoTracedPacket` is expected to fail.

**Cost.** Beside such a rule a denial by nftables has no rule, and the host has at most 1,023 slots.
