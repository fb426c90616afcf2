# The counts of replies included packets long after their period

**Found by** the audit's check `path_counts`.

**Symptom.** A verdict counted 237 replies, of which 84 lay in its period.

**Cause.** A wildcard marks replies only in the share of its marked requests. With forward loss it kept IDs that it could not use. The timeout for that ran from the latest status, so each poll renewed it.

**Fix.** After the forward sample, such a sampler is stopped once it has made no mark for 1 s and for 4 intervals of the rate limit.

**Test.** `TestRepliesThatCannotMarkEndWithTheForwardSample`.
