# A switch without its management network ended a healthy trace

**Found by** an independent, model-run check of clients' histories.

**Symptom.** Every mark was delivered, and 12 of 12 traces ended as `path_unobservable` and `sample_incomplete`.

**Cause.** Any pending packet before a down switch counted as unobservable, also one whose delivery the last hop had not reported yet.

**Fix.** While packets are delivered, one counts only once the last hops' watermarks have passed it by the transit bound. The verdict waits for those watermarks too.

**Attempts.** With only the first change, 8 of 12 traces were still decided while their last packet was under way.

**Tests.** `TestDownSwitchThatForwardsDoesNotEndATrace` failed without the fix. The reproducer is `history/down-switch-ends-healthy-trace`.
