# Open vSwitch drops a marked packet that exceeds the next link's MTU

**Found by** a review of the manual's limits.

**How it showed.** A packet that fits the next link without its mark is lost with it.

**Cause.** The switch forwards the option whatever the packet's size.

**Fix.** None, and none was tried. The flows would have to call `check_pkt_larger` with the MTU toward each peer, which this agent does not measure.

**Test.** `TestMarkDoesNotTakeAPacketAboveTheNextLinksMTU`, which is expected to fail.

**Cost.** None.
