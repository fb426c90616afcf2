# A mark moved a packet to another uplink

**Found by** an independent, model-run test of the connectors.

**How it showed.** With a multipath route that hashes ports, flows that lost everything were `no_loss`, and tracing dropped the packets of healthy ones.

**Cause.** A tunnel packet whose `skb->mark` is 0 takes the route that its metadata has cached for any flow (`ip_tunnel_dst_cache_usable`). A marked packet had a slot there and new metadata, and got its own lookup.

**Fix.** On such a host the slot is in `skb->tc_index`, and a packet whose `skb->mark` is 0 leaves for such a peer without the option. Any other is looked up alike with and without it. A first version missed a multipath route in a table that a rule selects by the source address.

**Test.** `reproducers/connectors/mark-changes-ecmp-uplink` and `mark-changes-ecmp-uplink-of-source-rule`.

**Cost.** Traces across those tunnels are `mark_lost` until the operator sets a bit of `skb->mark`; `connectors/multipath-link-not-named` is expected to fail. Inserting the option after the route lookup was not built: eBPF cannot move the start of an offloaded checksum.
