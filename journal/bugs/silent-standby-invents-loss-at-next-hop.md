# A wildcard's counts missed packets at a healthy router behind a silent standby

**Found by** an independent, model-run test of the verdicts.

**How it showed.** A link failed briefly, and a standby whose agent did not answer then took over. 11 of 24 verdicts said that the next router missed about 100 packets.

**Cause.** The sum of a hop's entry counters included the counter for packets from the standby in any network. Its ID had no direction, so it could count for the wrong one.

**Fix.** Those counters were [removed](dead-router-voids-lossy-links.md). The case then gave 0 of 24.

**Test.** `TestPacketsOfASilentStandbyAreNotMissingAtTheNextHop`.
