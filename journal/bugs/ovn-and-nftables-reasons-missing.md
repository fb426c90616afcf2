# Drops at the right hop had no reason

**Found by** an independent, model-run test of the connectors.

**How it showed.** The reason was `unknown` for OVN's `default_acl_drop`, router policies, missing and discarding routes, a port's MTU under OVN, and an nftables rule in the output chain.

**Cause.** Only ACLs and port security were recognized among logical flows. `ovs_vport_send` frees a packet above the MTU before it sets the packet's interface. Encapsulation turns nftables' tracing off.

**Fix.** The agent recognizes those stages, takes the port of a failed output from the simulation, and turns tracing on again in the output hook.

**Test.** `TestDropWithoutAnACLHasItsReason`, `TestFateOfAMarkedPacket/rule_for_the_tunnel_packet` and `connectors/ovn-drop-reasons-missing`.
