# A Linux agent that was started just after a kill refused to run

**Found by** a developer, in one run of `TestProbeFilterKeepsTheOperatorsFilters` on busy cores.

**How it showed.** The new agent exited with "another Linux agent may be running", although the killed one had been reaped.

**Cause.** Something still held the abstract socket that is the namespace's lock. Probably it was an `nft` that the killed agent had forked, which holds all descriptors until its exec. That was not observed.

**Fix.** The agent tries the lock for 2 s. A second agent beside a running one is refused that much later.

**Test.** `TestLockWaitsForTheChildOfAKilledAgent`, which failed before.
