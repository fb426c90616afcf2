# A duplicate that its port dropped made a delivery `delivered_elsewhere`

**Found by** a campaign of the simulation.

**How it showed.** One copy was delivered and the same port's queue dropped another. The packet was unproven, with an untrue reason.

**Cause.** For an address outside the plan, the drop of any copy made a delivery doubtful.

**Fix.** Partial. A drop at the delivery's own port no longer does. The stand-in switch reports its drops without a port, so the schedule that showed this still fails.

**Test.** `TestOnlyTheDestinationsPortIsADelivery`.

**Cost.** None.
