# A brief takeover gave `unsampled_loss` on the link to the old router

**Found by** the project's simulation, and by an independent, model-run test of verdicts with a standby whose agent was healthy.

**Symptom.** A flow that lost nothing had 100 of 1,498 packets "missing" between its host and the router, although its last hop had counted them all.

**Cause.** The sender counts packets under the address, and the standby had forwarded them between two marks that the old router logged. Only packets after the last mark allowed for a standby.

**Fix.** If a link's receiver has a standby, no mark vanished there and a hop gained packets, what the link misses beyond the path's counts is unaccounted for, not missing. The reason is `sample_incomplete`.
It is not `no_loss`, because lost packets and copies of others give the same counts.

**Test.** `TestBriefTakeoverByASilentRouterIsNoCountedLoss`.
