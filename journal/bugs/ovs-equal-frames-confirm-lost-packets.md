# An equal unmarked frame confirmed a packet that an egress filter had dropped

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** The guest got under a quarter of the flow, and 20 to 22 of 30 marked packets were called delivered.

**Cause.** Any later frame of the port with the same digest confirmed the send.

**Fix.** On a port with a `clsact` qdisc or an nftables egress chain, a frame confirms a packet only if the port has sent no equal one within 1 s. On other ports the statistics show a failed send.

**Test.** `TestEqualFramesConfirmNoDeliveryBehindAFilter`, and `reproducers/connectors/ovs-equal-frames-confirm-lost-packets`.

**Cost.** A flow of equal frames to such a port is `records_incomplete`. A tcx program on the port is not detected.
