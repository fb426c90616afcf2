# A dead host was reported as a fault of the healthy sender

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** hv1 could not resolve the tunnel address of hv2. The verdict blamed the load and the queues of hv1, never named hv2, and asked the customer to confirm the address.

**Cause.** `no_neighbor` had one text for tenant and tunnel packets, and the dropped packets' wait in the neighbor queue counted as delay.

**Fix.** The agent reports `tunnel_peer` with a drop for want of a neighbor, a route or a carrier in the underlay. The verdict names that peer and addresses the underlay team. Only packets that leave a hop count toward its delay.

**Test.** `TestDropOfATunnelPacketNamesItsPeer` and `trial/dead-peer-blames-sender`.

**Cost.** None. `incidents` still lists the loss at the sender, with the peer in its cause.
