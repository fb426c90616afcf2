# A paused Open vSwitch agent showed as delay in the switch

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** A pause of 8 s gave "packets in hv2 took 2.4 s".

**Cause.** Deliveries and drops were dated when the agent processed them.

**Fix.** A delivery has the time of its frame on the port, and a drop that of its arrival.

**Test.** `TestPauseOfTheAgentIsNoDelayOfTheSwitch`, and `reproducers/connectors/ovs-paused-agent-invents-delay`.

**Cost.** None.
