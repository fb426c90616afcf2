# A logged denial was not named after an outage that outlasts the rules' lease

**Found by** the simulation.

**How it showed.** After 30 minutes without a collector, the verdict is `tracer_unavailable`, with 39 packets last seen at the hop that denied them.

**Cause.** An agent retains the records of an expired epoch, but no watermark, and a verdict names a hop only after its watermark has passed.

**Fix.** The agent drains its datapath 2 s before the lease expires, and retains that watermark and its arming time with the records. The expired epoch has no clock samples, so a lossy link still is not named.

**Test.** `TestDenialIsNamedAfterAnOutageThatOutlastsTheLease`.
