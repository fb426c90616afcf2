# A shaper's loss of offloaded buffers was cleared

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** A `tbf` shaper dropped half of a flow, and the verdict was `no_loss`.

**Cause.** A buffer of several segments is never marked, no count covered these, and nothing reported them.

**Fix.** The port's program counts the matches that cannot be marked, and `no_loss` needs them to be few or counted at delivery. The counts themselves stay partial, so the verdict is `sample_incomplete`.

**Test.** `TestBulkTCPIsCountedInSegmentsAndNoIDIsShared`, and `reproducers/connectors/shaper-loss-voids-counts-and-clears`.

**Cost.** One more counter for each sampler.

**Still open.** In 8 of 66 runs, with the code of two commits, one marked packet had no outcome and the verdict was `records_incomplete`. In the one that was read, the watermark stopped at that packet, as if it were still queued. Why its exit was not seen is unknown. The reproducer then failed as a harness error, because it compared the packets of the window with those received until the verdict; it now counts both for the window.
