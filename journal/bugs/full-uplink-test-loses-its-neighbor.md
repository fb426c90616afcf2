# The test of a full uplink failed on a busy machine

**Found by** a run of the tests.

**How it showed.** `TestFateOfAMarkedPacket/full_uplink` had no records in 14 of 20 runs side by side.

**Cause.** The queue was full from before the agent's start, and dropped ARP replies. If that start took long, the sender lost its neighbor entry.

**Fix.** The queue fills just before the packet is sent.
