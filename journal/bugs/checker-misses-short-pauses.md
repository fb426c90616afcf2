# The checker called a true `sample_incomplete` untrue

**Found by** the simulation, first with seed 2095.

**How it showed.** 6 of 6,000 schedules failed, each with a cap of 3 to 12.

**Cause.** The sampler had reached its grant or its mark limit, and the packets that followed had no chance of a mark. The ledger had no record of grants and limits, so the checker inferred pauses from long gaps between marks, and missed one that takes the rest of a burst.

**Fix.** The ledger records the limits of each request for a sampler. The checker accepts the reason if unmarked packets entered after a mark that reached them. The agent no longer counts a pause that ends before the rate limit allows the next mark.

**Test.** `burst-outruns-mark-limit.txt`, `TestPauseThatEndsBeforeTheNextSlotLeavesNoPacketUnmarkable`.
