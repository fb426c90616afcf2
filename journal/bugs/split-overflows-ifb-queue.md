# The segments of split buffers overflowed a queue on an ifb interface

- **Found by** an independent, model-run test of the leads of earlier tests.
- **Showed** with a queue of 20 entries: a trace dropped a quarter of a healthy stream, and named the shaper.
- **Cause.** The guard read only the qdiscs of the underlay interface.
- **Fix.** The splitter is deleted: [a buffer leaves whole](../whole-buffers.md).
- **Test.** `leads/split-overflows-ifb-queue`, and `TestMarkedBufferTakesOneEntryOfAQueue` for a nearly full queue.
- **Cost.** See that entry.
