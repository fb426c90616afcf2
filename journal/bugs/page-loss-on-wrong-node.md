# The graph drew a loss on the wrong node

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** After a reroute, a router was hop 3 for some packets and hop 4 for others. Hop 3 looked healthy, and hop 4 had "78 in, 47 out, 57 dropped".

**Cause.** `attachSite` gave a whole loss site to the last node of its switch.

**Fix.** `splitSite` divides a site by the nodes of its packet groups, for hops and for links.

**Test.** `TestLossIsDrawnAtEachHopIndexOfItsSwitch`.

**Cost.** None measured.
