# Untrue `nic_not_found` when the destination migrated and routes stayed stale

**Found by** an independent, model-run test of what verdicts report.

**How it showed.** Beside the right loss site, the verdict asked to update an inventory that was current.

**Cause.** An origin of replies that lost its port got the reason of a forward one, although deliveries locate it and not the inventory.

**Fix.** From evidence format 4 on, the reason is `sample_incomplete`, and says that the port left.

**Test.** `reply-port-leaves-with-stale-routes.txt`, and the reproducer.
