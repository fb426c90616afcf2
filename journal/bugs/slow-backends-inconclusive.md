# A healthy flow over 20 backends that arm slowly was often inconclusive

**Found by** the simulation.

**How it showed.** 6 of 60 traces were `sample_incomplete`, with a median arming delay of 1.5 s.

**Cause.** The forward sample ended after 5 s, before the slowest backends' samplers had opened.

**Fix.** If one of several samplers of replies has been installing for 0.5 s, the trace halves its rate. 1 of 150 traces is still inconclusive.

**Test.** `TestForwardSampleOutlastsTheArmingOfBackends`. `TestHealthyBackendsThatArmSlowlyGiveNoLoss` searches for the rest, and is expected to fail.

**Cost.** Such a sample takes 10 s in place of 5. Pausing the forward sample until every backend is open was rejected, because the counts of a wildcard do not cover a pause.
