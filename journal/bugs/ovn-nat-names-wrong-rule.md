# On OVN, a translated packet was blamed on a rule that let it pass

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** A flow to a load balancer was denied by the client's default egress ACL.

**Cause.** The simulation began with the tuple from after the NAT.

**Fix.** It begins with the tuple that arrived, and must end with the one that was dropped. Otherwise only an egress stage explains the drop.

**Test.** `TestTranslatedPacketIsSimulatedAsItCame`, and `reproducers/connectors/ovn-nat-names-wrong-rule`.

**Cost.** A second simulation for some packets, and a gap if neither explains the drop.
