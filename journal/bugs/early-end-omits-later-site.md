# An early end omits a site whose loss begins later

**Found by** the simulation, in 0.6% of its traces.

**How it showed.** One hop dropped 20% from the start, and another 50% from 17 s on. The verdict came after 8 s, named the first, and did not say that it had left out the rest of the window.

**Cause.** A verdict never changes, so one that is written after 8 s cannot have a loss that begins after 17 s. Marks or counters that go on until the window ends would delay every verdict of a lasting loss to that end, which is the same as having no early ends.

**Partial fix.** The headline says that the trace ended early, and for which period its sites hold. `TestEarlyEndClaimsOnlyThePeriodOfItsSample` shows it.

**Still open.** The second site needs a rerun. That case of `TestEveryLossySiteIsNamed` is expected to fail.
