# A stale forwarding entry sent the operator to a healthy host

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** hv1 tunnelled the frames for a VM on hv2 to hv3. The verdict advised inspecting the datapath of hv3.

**Cause.** The verdict did not know where the destination was, and only some drop reasons mentioned a stale location.

**Fix.** A site has `is_off_path` if the inventory has the destination elsewhere, does not list the switch for the flow, and no mark passed it. The lead then names the destination's switch, and the action begins with the sender's entry.

**Test.** `TestSiteIsOffPathOnlyIfTheInventoryLacksItAndNoPacketPassed` and `trial/stale-forwarding-entry-blames-other-host`.

**Cost.** At a dead router that the inventory does not list, the router's own step comes second. A trace of a prefix or a whole VM has no planned destination, and gets this advice only for its replies.
