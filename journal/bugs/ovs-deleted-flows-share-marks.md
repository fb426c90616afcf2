# Without the agent's flows, Open vSwitch gives packets an earlier mark

**Found by** a review of the manual's limits.

**How it showed.** After `del-flows`, packets left with the mark of another trace for up to 10 s.

**Cause.** A datapath flow sends the tunnel options of its first packet, and matches them only if an OpenFlow flow reads them.

**Fix.** Partial. Each table has a flow whose deletion the switch reports, so a running agent restores them at once, also those of a single table, and proves no silent drop meanwhile. A first version asked for that report on the hooks themselves, and Open vSwitch 3.1 then exited: their match has `tun_metadata`. The next hop is not named for a shared mark, because its hop index is not incremented and `PredecessorSent` fails. Nothing can restore the flows while the agent is stopped: the option's mapping has no owner and no timeout, and OpenFlow cannot add a flow that a controller cannot delete. A second cookie would pass the test, but not survive a plain `del-flows`.

**Test.** `TestDeletedFlowsAreRestoredBeforeTheRenewal` and `TestEachDeletedHookIsRestoredBeforeTheRenewal`. `TestSwitchKeepsEachMarkAfterTheAgentsFlowsAreDeleted`, which kills the agent, is expected to fail.

**Cost.** None.
