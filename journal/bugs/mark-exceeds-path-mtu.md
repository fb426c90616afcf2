# A mark took full-size packets above the underlay's MTU

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** All 100 marked packets were lost on an underlay whose MTU exactly fits a guest's packet.

**Cause.** The agent knew only its own MTU, and marking went on while every mark vanished.

**Fix.** The agent measures each path with ICMP echo requests, and sends a packet without its mark if only that would not fit. Where that fails, the evidence finds a link that loses only marked packets: marking stops, and the verdict says that tracing caused the loss. A first version used a connected socket, which got the router's ICMP error in place of its next request and never finished. A first rule for the counts took an outage beside a pause of marking for such a link; only unmarked packets among the vanished marks count (`outage-takes-only-marks.txt`).

**Test.** `TestMarkDoesNotTakeAPacketAboveTheUnderlaysMTU`, `TestMarkingStopsIfALinkDropsOnlyMarkedPackets`, and `reproducers/connectors/mark-exceeds-path-mtu`.

**Cost.** `CAP_NET_RAW`, and echo requests between hosts.
