# A marked packet in a qdisc lost its slot

**Found by** an independent, model-run test of the fixes for real switches, as a lead that it did not keep.

**How it showed.** With 255 slots, a packet that waited in a qdisc behind a bridge became a gap.

**Cause.** The bridge's send, or a rule's drop of a flooded copy, counted as the end of the queued copy.

**Fix.** Only a send by the lowest interface of a stacked port, and no drop by netfilter, ends a queued copy.

**Test.** `TestQueuedCopyKeepsItsSlot`.

**Cost.** A packet that netfilter drops below a stacked port keeps its slot for 30 s.
