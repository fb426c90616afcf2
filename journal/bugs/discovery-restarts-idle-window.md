# With per-trace arming, the time before the first packet was added to the window

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** A healthy flow that started late missed a deadline 10 s beyond its window, as `sample_incomplete`.

**Cause.** The sample got back all of the window that had run until discovery ended, idle time included.

**Fix.** It gets back only the time from the first discovery packet on, and only as much as the deadline leaves.

**Test.** `TestHealthyTraceLastsForItsWindow`, and the reproducer.
