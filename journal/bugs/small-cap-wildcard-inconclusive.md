# A healthy wildcard is often inconclusive with a cap of 20

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 6 to 8 of 20 traces that were submitted together were `sample_incomplete`: 11 to 25% of the packets could not be marked.

**Cause.** The sample lasts a third of a second and is granted in several rounds. The packets that wait for a grant are uncovered, because a wildcard's counts start at each connection's first mark.

**Fix.** A wildcard whose samplers share the cap marks slowly enough for the grants to keep ahead: one sampler takes at least 8 s for a cap under 132, and 4 s for a larger one. A wait that ends before the rate limit allows the next mark leaves no packet unmarkable. That also cures a flow without replies, and a high rate with the default cap.

**Test.** `TestWildcardWithASmallCapDoesNotWaitForGrants`, and the reproducer.

**Cost.** A sample of 20 packets in both directions takes 4 s in place of a third of a second. With a window under 8 s or a deadline under 32 s the rate is not lowered.

**Failed attempt.** One round for each direction, and 3 IDs in advance for the replies, gave `no_loss` in 89 of 100 simulated traces with store writes of 40 ms, and 37 with 80 ms. It was left out, because slow replies would leave up to half of the cap unused.
