# A wildcard that marked below its rate limit missed a denial

**Found by** an independent, model-run test of the fixes to sampling. No release has the bug.

**How it showed.** With a cap of 100 and a rate of 60, only 25 or 26 of 40 packets at 20 a second were marked. A rule denied one, and 10 of 18 traces said `no_loss`.

**Cause.** The collector lowered the rate so that grants kept ahead, on the assumption that the flow would last. Below the rate limit, every packet must be marked.

**Fix.** The pacing is removed, and so is the halving of the rate for slow backends, which made the same assumption.

**Test.** The reproducer.

**Cost.** Wildcards with a [small cap](small-cap-wildcard-inconclusive.md) or [slow backends](slow-backends-inconclusive.md) are often inconclusive again.
