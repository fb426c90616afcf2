# A logged denial is not named after an outage that outlasts the rules' lease

**Found by** the simulation.

**How it showed.** After 30 minutes without a collector, the verdict is `tracer_unavailable`, with 39 packets last seen at the hop that denied them.

**Cause.** An agent retains the records of an expired epoch, but no watermark, and a verdict names a hop only after its watermark has passed.

**Open, and not attempted.** The agent would have to drain its datapath when the lease expires, and retain that watermark with the records.

**Test.** `TestEveryLossySiteIsNamed` is expected to fail.
