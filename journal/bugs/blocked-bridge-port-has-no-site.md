# A bridge's port that does not forward had no site

**Found by** an independent, model-run test of the Linux agent.

**How it showed.** On Linux 6.18, a total loss at an ingress port in another state than forwarding gave `records_incomplete`. So did an xfrm policy that blocks IPv4 packets.

**Cause.** `dropReasons` lacked `BRIDGE_INGRESS_STP_STATE` and `XFRM_POLICY`, and an unlisted reason proves no drop.

**Fix.** It has those, and the kernel's other reasons for martian destinations, tc, qdiscs and transmit loops. Those of sockets, reassembly and purged queues stay gaps, because they can concern a copy or follow a loss elsewhere.

**Test.** Three cases of `TestFateOfAMarkedPacket`. The added reasons of tc, qdiscs and transmit loops were not run.
