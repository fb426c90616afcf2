# `TestSlowStoreGetsOneCopyOfEachWrite` failed now and then

**Found by** a clean run of `.ci/run` on 35bfb27: "the fourth slow write was sent 2 times within 450ms".

**Cause.** The test was wrong. It counted every put as a copy of the submission, also the background prefetch of a block of tags. That usually runs beside the third write. After a
stall of half a second in the first write, the block is renewed for the second, and its prefetch runs beside the fourth.

**Shown by** a sleep of 600 ms before the second write: 3 of 3 runs failed with the same message. 40 runs at once on 4 cores did not show it.

**Fix.** The test does not count puts of the tag counter. Its workload and limit are the same. It passes with the sleep, and still fails if the hedge delay ignores the store's latency.
