# A healthy TCP connection through a bridge port was `sample_incomplete`

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** All 100 marks were delivered, and 86% of the packets could be neither marked nor counted. 35bfb27 said `no_loss`.

**Cause.** The fix for `stacked-port-queue-loss-cleared` left a stacked port without a count of leaving packets.

**Fix.** The port counts the packets that enter it. The count is given while none of the flow was dropped inside the port's driver, and the statistics of the port and of the interfaces below it show no drop, backlog or outage. Counting at the lowest interface was rejected: several ports can share it, and a tunnel hides the tuple.

**Test.** `TestStackedPortHasACountUnlessAPacketIsDroppedBelowIt`, and `reproducers/connectors/healthy-tcp-inconclusive-at-stacked-port`.

**Cost.** A netlink dump for each batch of marked packets on such a port. Another flow's drop, or a member that is down, withholds the count.
