# The loss of offloaded buffers had no location

**Found by** a model-run review of the fixes for [fragmentation offload](fragmentation-offload-loss-cleared.md) and for [shapers](shaper-loss-voids-counts-and-clears.md).

**How it showed.** A rule dropped 43% of a flow's datagrams, all of them offloaded, and the verdict was `sample_incomplete`.

**Cause.** A datagram with fragmentation offload counted as three packets when it entered the qdisc, and as one when its fragments left. That voided the counter.

**Fix.** The programs read `gso_type`, and count such a datagram once. It is still not marked.

**Test.** `connectors/fragmentation-offload-loss-cleared`, which now also fails if the unmarked share is given as the reason.

**Cost.** Three reads of kernel memory for each offloaded UDP buffer of a traced flow.

**Still open.** Linux 7.3 frees the segments that `tbf` drops as `NOT_SPECIFIED`, which voids the counter too; 6.12 and 6.18 give a reason. Counting that reason as a drop by the qdisc was rejected: a driver may free each sent packet with it, and a watermark would then no longer wait for queued packets.
No kernel 7.3 was at hand to try more. `connectors/offloaded-loss-has-no-location` shows it there.

No test requires the location for fragmentation offload. With that assertion, `connectors/fragmentation-offload-loss-cleared` passed 4 of 4 runs, two at a time, and gave `sample_incomplete` in 12 of 12, five or seven at a time on three busy cores. The commit of the fix does the same. The reason still names the host and the number of packets, but takes them for recent ones. The probable cause is a [slow watermark](slow-watermark-voids-counted-discards.md).
