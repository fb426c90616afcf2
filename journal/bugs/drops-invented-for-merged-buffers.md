# The drop history invented drops for bulk TCP to a TAP port

**Found by** an independent, model-run test of real hosts.

**How it showed.** It showed 2 to 4% of a lossless stream as dropped, and made the history of every VM of the host unknown.

**Cause.** The segments that receive offload had chained to a consumed buffer were counted.

**Fix.** A chained segment is no drop. See [the design](../freed-buffers.md).

**Test.** `hosts/drops-invented-for-merged-buffers`.

**Cost.** None.
