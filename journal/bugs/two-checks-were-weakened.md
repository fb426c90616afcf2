# Two checks accepted more than before

**Found by** an independent, model-run review of changed checks.

**Symptom.** The simulation's checker accepted `sample_incomplete` after any wait for a grant with 3 packets around it. The audit let a verdict leave any ID out of `discovery_count` by setting `may_be_unused`.

**Fix.** `hadExhaustedSampler` requires half of the share that withholds `no_loss`, both of the packets and of the time. The audit accepts `may_be_unused` only for discovery IDs without a record whose first hop it restarted.

**Tests.** `test_unused_ids`. The simulated schedules pass under the stricter checker.
