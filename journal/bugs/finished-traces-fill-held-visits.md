# Finished traces disabled a VXLAN link for later ones

**Found by** an independent, model-run test of the limits.

**How it showed.** After about 4,000 traces over one link, new ones were `records_incomplete` for minutes.

**Cause.** Each trace's first marks stayed among the peer's 8,192 unclaimed visits after their replay, and a full list refused new ones.

**Fix.** A replayed visit leaves that list, and the oldest gives way once it is 10 s old.

**Test.** `limits/finished-traces-fill-held-visits`, and `TestFirstMarksOfEarlierTracesDoNotDisplaceLaterOnes`.
