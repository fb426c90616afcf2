# `no_loss` for replies while those to a burst were denied

**Found by** an independent, model-run test of verdicts.

**Symptom.** A peer denied every reply to bursts of 50 packets, 15% of the replies. The replies were `no_loss` in 19 of 20 traces, even with delivery counters.

**Cause.** The burst was over before the sampler at its port had opened, and its one marked request stood for two packets. If it had no mark, nothing watched its port at all.

**Fix.** The requests that flow counters show at a port before its sampler opened are added to the replies that must be delivered. Replies are not `no_loss` while requests are unverified.

**Tests.** The reproducer: 20 of 20 traces are `sample_incomplete`.

**Cost.** The rule is not named.
