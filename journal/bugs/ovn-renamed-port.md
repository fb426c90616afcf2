# A renamed OVN port kept its old name

**Found by** an independent, model-run test of the connectors.

**How it showed.** After `external_ids:hoptrace-port` was set on a running VM's port and imported, every healthy trace to it was `delivered_elsewhere`.

**Cause.** The agent read names only after a local change, or when a trace began at an unknown port.

**Fix.** A marked packet at a port makes the agent read that port's binding, and its record waits unless the name was read in the last 2 s. A renamed port keeps its programs.
A monitor was rejected: each idle agent would hold a connection, whose condition the server evaluates at every change.

**Test.** `connectors/ovn-renamed-port-delivered-elsewhere`.

**Cost.** One query a second for each port with marked packets. While the southbound database hangs, such records wait for up to 3 s, and get the last known name.
