# A healthy wildcard is often inconclusive with a cap of 20

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 6 to 8 of 20 traces that were submitted together were `sample_incomplete`: 11 to 25% of the packets could not be marked.

**Cause.** The sample lasts a third of a second and is granted in several rounds. The packets that wait for a grant are uncovered, because a wildcard's counts start at each connection's first mark.

**Failed attempt.** One round for each direction, and 3 IDs in advance for the replies, gave `no_loss` in 89 of 100 simulated traces with store writes of 40 ms, and 37 with 80 ms. It was left out, because slow replies would leave up to half of the cap unused.

**Second failed attempt.** Marking below the rate limit let the grants keep ahead, but [missed a denial](paced-wildcard-misses-denial.md), and was undone.

**Still open,** also for a high rate with the default cap. `TestWildcardWithASmallCapDoesNotWaitForGrants` and the reproducer are expected to fail.
