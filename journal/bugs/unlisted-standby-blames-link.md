# A standby that the inventory did not list named the link

**Found by** the simulation.

**How it showed.** Another router took over the receiver's address and delivered every packet.

**Cause.** No record or entry led the collector to that router.

**Fix.** Once marks vanish, their sender sends an echo to the address. A switch that answers there becomes a standby. One that answers no echo [cannot be found](../failover-groups.md#an-unlisted-standby).

**Test.** `TestLosslessLinkIsNeverNamed`.

**Cost.** Two echoes a second on each lossy link of a trace, and up to 0.2 s if the loss is first noticed just before the verdict.
