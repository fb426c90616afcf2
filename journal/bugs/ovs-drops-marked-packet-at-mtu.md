# Open vSwitch drops a marked packet that exceeds the next link's MTU

**Found by** a review of the manual's limits.

**How it showed.** A packet that fits the next link without its mark is lost with it.

**Cause.** The switch forwards the option whatever the packet's size.

**Fix.** The agent measures its paths with the Linux agent's table, and the output hook removes a mark that does not fit. `check_pkt_larger` alone cannot do that: in `xlate_check_pkt_larger` its result holds only for the remaining actions of one flow, and the output is the caller's. The hook first forces a recirculation, which joins the actions of all callers. A packet that exceeds the MTU anyway keeps its mark, so that link is still named. A first version forgot its measurements while a restarted switch had no address, and removed marks for 10 s (`TestLargePacketKeepsItsMarkAfterARestart`). It also measured a peer that started later only after a large packet had lost its mark (`TestPeerThatStartsLaterIsMeasuredBeforeItsFirstPacket`). That was wrongly taken for the cause of failures of `TestOpenVSwitchScenario`: the lab gave its route only to Open vSwitch, so the agent could measure no peer. The lab now gives it to the kernel too.

**Test.** `TestMarkDoesNotTakeAPacketAboveTheNextLinksMTU`, whose link now has its MTU before the agent starts, and `TestSizeCheckKeepsEveryCopyAndEveryRewrite`.

**Cost.** Echo requests, up to 2 s at the agent's start, and one recirculation of marked packets to such peers. Large packets to a peer that answers no echo, or to which the kernel has no route, are `mark_lost` without `--min-underlay-mtu`.
