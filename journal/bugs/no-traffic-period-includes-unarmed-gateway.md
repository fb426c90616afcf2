# `no_traffic` for a period in which one gateway was not armed

**Found by** an independent, model-run test of the verdicts.

**How it showed.** 50 packets entered at a gateway that took 12 s to install its rule.

**Cause.** The period was the union of the origins' open times.

**Fix.** It is their intersection, which must be half of the window.

**Test.** `TestNoTrafficCoversOnlyATimeInWhichEveryEntryWasWatched`, and the reproducer.

**Cost.** None measured.
