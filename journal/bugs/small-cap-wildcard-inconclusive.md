# A healthy wildcard is often inconclusive with a cap of 20

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 6 to 8 of 20 traces that were submitted together were `sample_incomplete`: 11 to 25% of the packets could not be marked.

**Cause.** The sample lasts a third of a second and is granted in several rounds. The packets that wait for a grant are uncovered, because a wildcard's counts start at each connection's first mark.

**Failed attempt.** One round for each direction, and 3 IDs in advance for the replies, gave `no_loss` in 89 of 100 simulated traces with store writes of 40 ms, and 37 with 80 ms. It was left out, because slow replies would leave up to half of the cap unused.

**Second failed attempt.** Marking below the rate limit let the grants keep ahead, but [missed a denial](paced-wildcard-misses-denial.md), and was undone.

**Fix.** The waits come before the sample. If the flow matches 2 packets within 0.2 s, discovery packets find the delivery, open the origin of the replies and measure their rate. One round then grants the
rest of the cap. No premise changed, and no marked packet leaves the verdict. The same fixes the audit's short samples on paths that reorder or duplicate packets.

**Tests.** `TestWildcardWithASmallCapDoesNotWaitForGrants`, `TestShortSampleIsConclusive`, and the reproducer. With store writes of 40 ms, 60 of 60 simulated traces give `no_loss`, against 1 before.

**A regression on the way.** The sample then ended before a dead branch had counters, and 5 of 30 traces lost that site. It now pauses for a link that has been silent for 50 ms.

**Cost.** The period begins later: by a few round trips, or by 1 s if no reply comes. The first grant of an idle flow with such a cap comes 0.2 s later.

**Still open** for a flow that is idle at first, because a wait would skip what may be its only burst, and for several backends, whose origins are found one by one. `TestShortSamplesThatAreStillInconclusive` is expected to fail.


**Third failed attempt,** for those two. Each direction got its half of the cap in one round, and the first reply was a discovery packet. A flow that begins later then gave `no_loss` in 59 of 60 simulated traces, against 1.
With four backends the first took the replies' IDs, and a backend that lost every reply got `no_loss` in 18 of 40 traces, against 2. Limited to one backend it gained nothing once the replies that pass
before their origin can mark were counted: a third of them do, in a sample of 0.3 s. It was left out. Left to try: more than one ID in advance for a predicted origin.
