# The drop history showed zero for a guest behind a routed bridge

**Found by** an independent, model-run test of real hosts.

**How it showed.** A firewall or a blackhole route dropped 1,000 packets of a guest whose gateway was a bridge's address. The history had no drop and no gap.

**Cause.** A bridge that passes a frame to the IP stack replaces both of its interfaces, so the packet passed for the host's own.

**Fix.** Bridges, VRFs, VLAN interfaces and the veth pairs between bridges above a port or a tunnel count too, and so does the interface of the route. The source address of the frame gives the port. Once routing has replaced that, the other ports get a gap.

**Test.** `hosts/drops-omit-routed-bridge-guest`, also with `--blackhole`, and `hosts/drops-equal-guest-loss`.

**Cost.** One lookup in the bridge's forwarding database for each dropping pair of addresses and second. With VLAN filtering it is one listing a second.
