# `no_loss` while a queue dropped the tails of bursts

**Found by** an independent, model-run test of real hosts.

**Symptom.** Bursts of queries from new ports lost 31% of the flow on Linux hosts, and traces lost 0 or 1 of 299 marks.

**Cause.** Single queries used each slot of the rate limit, so only the head of a burst was marked. Unmarked connections had no counters.

**Fix.** [Delivery counters](../delivery-counters.md) count the whole wildcard, also in the Linux agent.

**Tests.** The reproducer, whose 7 traces are all `sample_incomplete` or `dropped`.

**Cost.** The verdict gives the number of missing packets, but not their site.
