# A live flow on macvtap was `no_traffic`

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** The agent accepted the port, and matched nothing.

**Cause.** A guest's packets pass the egress of a macvtap interface.

**Fix.** The agent refuses such a port.

**Test.** `TestAgentRefusesAHostThatBypassesItsHooks`, and `reproducers/connectors/macvtap-port-no-traffic`.

**Cost.** The agent exits on a host that lists one.
