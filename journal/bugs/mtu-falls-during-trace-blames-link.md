# A link was named for packets that their marks took above a fallen MTU

**Found by** a review of the fix for an MTU that fell before a trace.

**How it showed.** A healthy flow's full-size marked packets were lost until the next check of the path, and their `leave` records supported a verdict against the link.

**Cause.** A `leave` record claimed that the link should have delivered the packet, on an MTU that was up to a second old.

**Fix.** On both agents the record of a large marked packet waits for a check that began after its send. If the MTU has fallen, the packet is a gap. Open: the packets until that check are still lost. A switch with a small MTU sends no error, so nothing shows the change before the first loss.

**Test.** `TestMarkedPacketIsUnprovenIfTheMTUHasFallen` of each agent. `reproducers/connectors/mtu-falls-during-trace-blames-link` checks that a true black hole is still named; its other case gave `mark_lost` before the fix too. `TestMarkDropsNoPacketIfTheMTUFallsDuringTheTrace` is expected to fail.

**Cost.** Watermarks wait up to 0.5 s for large marked packets, and 2 s when a link has just failed. Their path is checked twice a second.
