# A firewall that changed the TTL and the identification named a healthy link

**Found by** an independent, model-run test that followed a lead from the code.

**How it showed.** 23 of 66 marks were called lost, beside counts of 748 packets at both ends.

**Cause.** The fingerprint has the identification, and the counts were consulted only if no later mark had crossed.

**Fix.** Where flow counters cover the vanished marks, they must miss packets. Elsewhere the receiver must have no packet of the connection that the sender did not send. The verdict is `mark_lost`. See [the design](../reception.md).

**Test.** `leads/k20-normalizing-device-blames-link` and `leads/normalized-short-connections-blame-link`.

**Cost.** 2 of 1,141 `dropped` verdicts in 1,000 simulated schedules, together with the other changes of that time.
