# On OVN, a denial named an ACL that the packet had passed

**Found by** an independent, model-run test of the connectors.

**How it showed.** Replies that the client's ingress ACL dropped were attributed to the server's egress ACL on the same host.

**Cause.** The simulation used the connection state at the drop for every zone, and so ended earlier than the packet.

**Fix.** The kernel reports the zone of the dropped packet's connection. If the simulation ends in another, the agent tries the other states there, and explains nothing unless it reaches that zone.

**Test.** `reproducers/connectors/ovn-connection-state-names-wrong-acl`.

**Cost.** Up to three more simulations for each earlier zone.
