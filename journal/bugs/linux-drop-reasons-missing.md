# An absent IPv6 neighbour and an unreachable route had no reason

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Both were `unknown`.

**Cause.** The kernel frees them as `NOT_SPECIFIED`.

**Fix.** The drop's event has the error of the packet's route. For IPv6 the agent looks at the next hop's neighbour entry.

**Test.** `TestFateOfAMarkedPacket`, and `reproducers/connectors/linux-drop-reasons-missing`.

**Cost.** None.
