# A retired router voided the link verdicts of its networks

**Found by** an independent, model-run test of access control and the inventory.

**Symptom.** After `inventory remove switch` of a router that a network still listed, a dead link into another router of that network gave `records_incomplete` at the deadline.

**Cause.** The plan put every listed ID into a failover group. No collector can ask a switch that the inventory lacks, so the group's evidence never came.

**Fix.** The plan omits removed routers, gateways and destination hosts from its hints, groups and predicted reply origins. A reference is checked when it is written, so an absent switch
was removed on purpose. If it forwards all the same, it is a standby that the inventory does not list. A removed first hop still refuses the trace, because its packets would go unmarked.

**Cost.** A submission also reads the buckets of its hints. A trace that runs during the removal keeps its plan.

**Tests.** `TestPlanOmitsRemovedSwitches`, and `access/retired-router-voids-link-verdicts`, which names the link after 8 s.
