# `no_loss` with a cap of 1 did not say that the replies were not sampled

**Found by** a campaign of simulated fault schedules.

**Symptom.** A trace of both directions had the headline "No loss" while half of the replies were lost. Only the next step mentioned them.

**Cause.** A cap of 1 has no ID for a reply, so the verdict has no such direction, and the headline describes only those that it has.

**Fix.** The headline says so.

**Tests.** `TestHeadlineSaysThatRequestedRepliesWereNotSampled`.
