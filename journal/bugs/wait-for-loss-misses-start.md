# `--wait-for-loss` was blind for its first 12 s

**Found by** an independent, model-run test of the verdicts.

**How it showed.** A total outage of 5 s, one second after the submission, gave `no_loss`.

**Cause.** The agent took a first packet ID above 0 for a restart, and delayed the first mark by one interval. ID 0 is kept for the replies, and the counters start with the first mark.

**Fix.** The collector states the delay in `Sampler.first_mark_delay`: none unless the direction had an earlier sampler, and then one interval of the trace's rate limit.

**Test.** `TestFirstMarkWaitsOnlyForTheRequestedDelay`, and the reproducer.

**Cost.** None. An agent of release 0.2.0 ignores the field and keeps the delay.
