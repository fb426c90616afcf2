# A firewall rule on the agent's bits of `skb->mark` dropped marked packets

**Found by** a review of the manual's limits.

**How it showed.** With `meta mark & 0xffff0000 != 0 drop`, only the marked packets of a flow were lost.

**Cause.** The agent checked only routing rules.

**Fix.** At each refresh the agent reads the rules of nftables and iptables-nft if they have changed. While one reads its bits, it writes to no `skb->mark`: samplers are refused with that rule, and marked arrivals are gaps. Open: tc filters, of which BPF programs cannot be analysed, flows of Open vSwitch, iptables-legacy, and the time until the next refresh.

**Test.** `TestRuleOnTheAgentsMarkBitsDropsNoTracedPacket` and `TestOnlyARuleThatReadsTheAgentsMarkBitsSuspendsIt`. `TestFilterOnTheAgentsMarkBitsDropsNoTracedPacket` is expected to fail.

**Cost.** A rule that saves the whole mark, or compares it with 0, stops tracing on its host, even if no tenant's packet reaches it.
