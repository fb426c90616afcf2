# A frame above the MTU of a bridge port had no reason

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** It was `unknown`.

**Cause.** The bridge frees it as `NOT_SPECIFIED`.

**Fix.** The drop's event has the interface's MTU, which is compared with the size of an unrouted packet.

**Test.** `TestFateOfAMarkedPacket`, and `reproducers/connectors/bridge-mtu-drop-has-no-reason`.

**Cost.** None.
