# `TestRestartOnAHealthyPath` failed in 6 of 1,500 runs

**Found by** a model-run pass of the tests.

**Symptom.** A restart without records gave `no_loss`, and the test expected `hop_restarted`.

**Cause.** The random epoch sets the time of the agent's flush. After a flush just before the restart no record is lost, so `no_loss` was true.

**Fix.** The test has fixed epochs. A second one holds the records back, and expects `hop_restarted` for each of several epochs.

**Attempts.** The first guess was the sampler's seed. An independent review found the flush.

**Tests.** `TestLostFinalRecordsWithholdNoLossInEveryEpoch`.
