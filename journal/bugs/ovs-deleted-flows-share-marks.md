# Without the agent's flows, Open vSwitch gives packets an earlier mark

**Found by** a review of the manual's limits.

**How it showed.** After `del-flows`, packets left with the mark of another trace for up to 10 s.

**Cause.** A datapath flow sends the tunnel options of its first packet, and matches them only if an OpenFlow flow reads them.

**Fix.** Partial. Each round counts the flows of the log table, so a running agent restores them within a second. Nothing can while it is stopped: the option's mapping has no owner and no timeout, and OpenFlow cannot add a flow that a controller cannot delete. A second cookie would pass the test, but not survive a plain `del-flows`.

**Test.** `TestDeletedFlowsAreRestoredBeforeTheRenewal`. `TestSwitchKeepsEachMarkAfterTheAgentsFlowsAreDeleted`, which kills the agent, is expected to fail.

**Cost.** None.
