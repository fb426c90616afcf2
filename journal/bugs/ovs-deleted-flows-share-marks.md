# Without the agent's flows, Open vSwitch gives packets an earlier mark

**Found by** a review of the manual's limits.

**How it showed.** After `del-flows`, packets left with the mark of another trace for up to 10 s.

**Cause.** A datapath flow sends the tunnel options of its first packet, and matches them only if an OpenFlow flow reads them.

**Fix.** Each table has a flow whose deletion the switch reports, so a running agent restores them at once, also those of a single table, and proves no silent drop meanwhile. A first version asked for that report on the hooks themselves, and Open vSwitch 3.1 then exited: their match has `tun_metadata`. The next hop is not named for a shared mark, because its hop index is not incremented and `PredecessorSent` fails. Nothing can restore the flows while the agent is stopped: the option's mapping has no owner and no timeout, and OpenFlow cannot add a flow that a controller cannot delete. A second cookie would pass the test, but not survive a plain `del-flows`.

The hop after the next could still be named, with another flow's rule: its own predecessor had sent the packet. The collector now voids an ID if it arrives from a switch that logged no leave, and differs from another packet
that had the same mark and hop index on a link to or from that switch. Voiding every mark that was not incremented was rejected: the packet that created the cached flow keeps its own mark, and its delivery is true.

**Test.** `TestPacketWithTheMarkOfAnotherNamesNoHop`, which gave `denied` at a healthy hop, and `TestPacketKeepsItsIDAcrossASwitchThatOnlyLacksRecords`. On the real switch, `TestDeletedFlowsAreRestoredBeforeTheRenewal`, `TestEachDeletedHookIsRestoredBeforeTheRenewal` and `TestMarkKeepsItsHopIndexAfterTheAgentsFlowsAreDeleted`.

**Cost.** A packet that such a switch translates is unproven although it kept its own mark.
