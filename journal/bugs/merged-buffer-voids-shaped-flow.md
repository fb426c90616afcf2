# A lossless shaper made bulk TCP inconclusive

**Found by** an independent, model-run test of real hosts.

**How it showed.** A stream that waited in a `tbf` at the receiver gave `records_incomplete`.

**Cause.** The shaper segments a merged buffer and consumes it. The chained original of the marked segment passed for a drop, so its visit ended before the send.

**Fix.** A chained segment is no drop. See [the design](../freed-buffers.md).

**Test.** `hosts/merged-buffer-voids-shaped-flow`.

**Cost.** None.
