# A release discarded records that an agent had not yet made

**Found by** the lab's `open-vswitch` scenario with seed 4120656311, on busy cores.

**How it showed.** Two healthy traces lacked the last 10 and 6 records of an Open vSwitch hop, in the evidence and among the late records.

**Cause.** The last replies were delayed by a second, and passed that hop after its watermark. The verdict followed their delivery. A conditional release checks only the records that exist, and this agent, like the Linux one, makes them after the packet has left.

**Fix.** With `Config.DefersHooks`, which both set, a conditional release waits for a `Drain`.

**Test.** `TestConditionalReleaseWaitsForDeferredHooks`. The lab run depends on its timing, and was not repeated with that seed.

**Cost.** One more drain for each trace at those hops. A paused switch keeps its records until it resumes or the attachment period ends.
