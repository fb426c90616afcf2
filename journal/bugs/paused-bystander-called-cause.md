# A prefix trace pointed at an unrelated paused VM

**Found by** an independent, model-run test of real hosts.

**How it showed.** A bridge flooded a flow, and denied its destination's copy. The verdict asked about another VM on that bridge, which was paused.

**Cause.** Without a planned destination, every unread port was taken for a possible destination.

**Fix.** It is none if the inventory has the address at another NIC of the network.

**Test.** `TestUnreadPortOfAnotherNICIsNotTheCause` and `leads/paused-bystander-called-cause`.

**Cost.** One more entry in the inventory lookup for such a port.
