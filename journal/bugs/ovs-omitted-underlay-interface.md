# The Open vSwitch agent did not see an omitted underlay interface

**Found by** a review of the manual's limits.

**How it showed.** A marked packet that arrived there and was lost before the arrival hook had neither a record nor a gap, as if the link had lost it.

**Cause.** Only the listed interfaces had packet sockets.

**Fix.** The agent also watches the ports of the other bridges for arrivals from peers, and refuses a switch on which one is a DPDK or AF_XDP port. A send on an omitted interface stays a gap, because that may not be the last queue. The sockets now follow an interface that is created anew.

**Test.** `TestArrivalOnAnOmittedUnderlayInterfaceIsAccountedFor`.

**Cost.** A packet filter on each such port.
