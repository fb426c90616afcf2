# A prepared sample left no IDs for replies that began later

**Found by** an independent, model-run test of [the fix for short samples](small-cap-wildcard-inconclusive.md). No release has the bug.

**Symptom.** With `--rate 100`, a flow of 20 packets a second whose replies began after 2.5 s got one reply mark in 15 s. 37 of 64 such traces were inconclusive, and some missed a loss of replies.

**Cause.** The sample counted as short by the rate limit, not by the flow's own rate, so one round gave the forward origin the whole cap.

**Fix.** That round has the IDs for 1.5 s at the measured rate, and at least a third of the cap. The usual rounds follow. A flow that matches nothing for 0.5 s is not prepared further.

**Tests.** `TestSampleThatOutlastsItsRateLimitIsGrantedInRounds`, and the reproducer.
