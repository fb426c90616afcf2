# The only guest's down port was called a stale forwarding entry

**Found by** an independent, model-run test of real hosts.

**How it showed.** A guest's NIC was down, and its bridge had no other guest. The reason was `forwarding_database`.

**Cause.** The agent looked for down ports only if the bridge dropped the frame at the interface of the arrival. For a tunnel that is the underlay, which is no port of the bridge.

**Fix.** For a packet from a tunnel, the tunnel's interface counts too.

**Test.** `hosts/down-port-called-forwarding-database`.

**Cost.** None.
