# A user-space datapath was refused only with `--ovn`

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Its healthy host was named.

**Cause.** The checks were part of reading OVN's topology.

**Fix.** The agent refuses a promiscuous port without a master beside the interface `ovs-netdev`. It checks `hw-offload` whenever the kernel datapath exists and its database answers.

**Test.** `TestAgentRefusesAHostThatBypassesItsHooks`, and `reproducers/connectors/user-space-datapath-not-refused`.

**Cost.** None.
