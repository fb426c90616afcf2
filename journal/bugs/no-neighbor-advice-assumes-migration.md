# The advice for `no_neighbor` assumed a migration

**Found by** an independent, model-run test of the reports.

**Symptom.** It sent the engineer to look for an internet address on a NAT gateway.

**Cause.** The text was written for a last hop.

**Fix.** It speaks of the next hop's address, and of a migration only as one case.

**Cost.** None.

**Tests.** `TestNoNeighborPointsToTheNextHop`, and the reproducer.
