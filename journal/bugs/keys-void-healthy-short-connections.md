# Healthy short connections behind a NAT on plain VXLAN were inconclusive

**Found by** an independent, model-run test of the verdicts. 0.4.0 did not have it.

**How it showed.** 10 of 12 traces of 500 healthy connections were `sample_incomplete`, with 6 to 14% of the replies "on connections that had no marked request".

**Cause.** A [shared claim](../claims-by-key.md) follows a delivery only after its key, until it has found the connections short, which takes a second. The replies of that second had passed, but their requests counted as watched
if an earlier reply had got a mark. The watched connections then seemed to have fewer replies for each request than the others.

**Fix.** Those requests count as unwatched, like the ones before the first marked reply. The delivery counters cover their replies.

**Test.** `verdicts/keys-void-healthy-short-connections` and `TestRepliesThatPrecedeTheFirstKeysWithholdNoLossOnlyIfLost`.

**Left open.** With five traces of one flow every visit waits for its key, so the replies of short connections stay unwatched: `verdicts/five-traces-void-short-connections`.
