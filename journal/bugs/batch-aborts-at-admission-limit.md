# A batch at the admission limit aborted on a healthy cluster

**Found by** an independent, model-run test of the clients.

**How it showed.** 433 of 1,000 rows failed with "no controller answered", although every controller was answering.

**Cause.** A retry after a refusal could start just before `--retry-timeout` ended. The interrupted round was reported as unavailable, which ends a batch.

**Fix.** The timeout only stops further rounds, and each round has the whole timeout for its answer.

**Test.** `TestRetryTimeoutReturnsTheRefusalOfAControllerThatAnswers`, and the reproducer.

**Cost.** If the controllers refuse a call and then fall silent, it takes up to twice `--retry-timeout`.

Returning the earlier refusal for an interrupted round was rejected: that round may have created the trace.
