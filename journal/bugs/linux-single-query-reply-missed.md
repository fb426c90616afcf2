# A Linux agent misses the reply to a single query

**Found by** a review of the fixes for replies.

**How it showed.** One answered ping is `sample_incomplete`.

**Cause.** The agent does not follow deliveries, so the reply's sampler opens after the reply.

**Fix.** None. Opening the reversed selector in advance was considered and rejected: a predicted origin must mark only after a marked delivery, or it can take another flow's packets. Left to try: keep the connections of `agent/replies.go` in the kernel.

**Test.** `reproducers/connectors/linux-single-query-reply-missed`, which is expected to fail.

**Cost.** None.
