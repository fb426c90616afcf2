# A trace dropped every packet of an idle flow on OVN

**Found by** a model-run trial of release 0.3.0 on two OVN hosts.

**How it showed.** A default trace of a healthy ping that had been idle lost 30 of 30 packets, and ended as `records_incomplete`. The kernel logged `openvswitch: netlink: Multiple metadata blocks provided`.

**Cause.** The [fix for the flow cache](mark-misses-flow-cache.md) rewrote the tunnel metadata of an arriving packet. `bpf_skb_set_tunnel_opt` sets the option flags of Geneve, VXLAN and ERSPAN at once. A cached flow ignores them, but an upcall carries all three, and the kernel refuses what `ovs-vswitchd` sends back. A slow flow has every packet marked, so it never got a cached flow. No test noticed: all flows of `TestOVN` ran before their traces, and none compared the guests' counts.

**Fix.** No ingress program writes metadata. The agent deletes the filter `hoptrace-marks` before it reads its topology, so also on a host that it then refuses.

The one other call of that helper is at the Geneve interface's egress. The driver consumes that metadata in the same call and replaces it by the underlay's route, so no upcall has it, also at a transit hop. The Linux agent sends no probes, and discards those that arrive before they are decapsulated.

**Test.** `TestOVN` purges the cached flows before each packet of one trace, and compares the guests' counts for every healthy flow. `TestAgentRemovesTheFilterOfAnEarlierRelease`.

**Cost.** Marked packets need their own cached flow again, so `connectors/mark-misses-flow-cache` is open again.

**Upgrade.** On Linux 6.12, agents of 0.3.0 let 1 of 10 pings through during a trace, and left the filter when they were killed. The changelog's command removed it on one host and the new agent on the other. A new trace then lost 0 of 10, and gave `no_loss`.
