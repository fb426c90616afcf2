# The drop history counted a reassembled datagram once

**Found by** an independent, model-run test of real hosts.

**How it showed.** With connection tracking, 450 lost fragments counted as 150.

**Cause.** Only segmentation offload made a buffer count as several packets.

**Fix.** A reassembled buffer counts as the fragments that are chained to it.

**Test.** `hosts/drops-count-reassembled-fragments-once`.

**Cost.** None. A buffer that the kernel has made linear after its reassembly still counts once.
