# After a failover, the healthy link from the standby was named

**Found by** an independent, model-run test of real hosts.

**How it showed.** The standby sent from the shared address, which the receiver's peers gave to the other gateway. All 66 delivered replies were called lost.

**Cause.** The receiver was asked about the sender's ID, and had filed the packets under the other's.

**Fix.** Watermarks state the addresses of each sender, and the premise `TunnelWatched` needs the packets' source among them. See [the design](../reception.md).

**Test.** `hosts/standby-source-address-blames-link` and `TestReceiverMustHaveWatchedTheTunnel`.

**Cost.** Such a flow is `hop_not_armed`, with the address, and not `no_loss`.
