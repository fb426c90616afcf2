# Lost fragments of tunnel packets pointed at the healthy receiver

**Found by** an independent, model-run test of the reports.

**How it showed.** The underlay lost every later fragment, and the advice was to look at the receiver.

**Cause.** The first fragment counted as the packet's arrival, and nothing said that it was one.

**Fix.** The arrival says so. If no outcome follows, the cause is the missing reassembly, and the action goes to the underlay team. The drop history counts the reassembly timeouts. The verdict stays inconclusive, and the link's counts still take the first fragment for the packet.

**Test.** `reports/lost-tunnel-fragment-points-at-receiver`.

**Cost.** None.
