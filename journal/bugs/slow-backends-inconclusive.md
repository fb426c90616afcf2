# A healthy flow over 20 backends that arm slowly was often inconclusive

**Found by** the simulation.

**How it showed.** 6 of 60 traces were `sample_incomplete`, with a median arming delay of 1.5 s.

**Cause.** The forward sample ended after 5 s, before the slowest backends' samplers had opened.

**Failed attempts.** Halving the rate while a sampler of replies was installing left 1 of 150 traces inconclusive. It was undone, because a rate below the limit [can miss a denial](paced-wildcard-misses-denial.md). Pausing the forward sample until every backend is open was rejected, because the counts of a wildcard do not cover a pause.

Keeping all origins of replies open until the late ones have matched left 8 of 80 traces inconclusive. After the forward sample no further connection is watched, so their share of unattributed replies grew past the limit. It was left out.

Giving the forward sample part of the replies' reserve while a backend has not matched left 30 of 160 traces inconclusive, instead of 23. It was left out.

**Still open.** `TestForwardSampleOutlastsTheArmingOfBackends` and `TestHealthyBackendsThatArmSlowlyGiveNoLoss` are expected to fail.
