# Two marks in one merged buffer named a healthy host

**Found by** an independent, model-run test of real hosts.

**How it showed.** A guest without TSO sent TCP to a TAP port, which got every packet. The verdict was `dropped` at the receiver.

**Cause.** Receive offload chains segments to a buffer, and the kernel passes them to `kfree_skb` when that is consumed. A buffer has one slot, so a second marked segment had only that event.

**Fix.** A chained segment is no drop, and the marks of single segments are spaced like those of buffers. See [the design](../freed-buffers.md).

**Test.** `hosts/merged-marks-blame-healthy-host`.

**Cost.** After a marked TCP segment without PSH, its connection takes no mark for 10 ms or 64 KiB.
