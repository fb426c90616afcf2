# A host without a route to its peer was not named

**Found by** an independent, model-run test of the connectors.

**How it showed.** A deleted route, or an uplink that was set down, gave `records_incomplete`.

**Cause.** The Geneve driver frees such a packet without the `kfree_skb` tracepoint.

**Fix.** The tunnel's program reports a marked packet for a peer that had no route at the last refresh. If the route is still missing after the packet, and the packet reaches no qdisc, it is a drop with `no_route`, `blackhole_route` or `port_down`.

**Test.** `reproducers/connectors/no-route-to-peer-records-incomplete`.

**Cost.** The record follows after 4 s, and packets before that refresh stay gaps.
