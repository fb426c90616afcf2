# The replies took the cap of a filtered trace

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** `no_loss` rested on 60 or 17 SYNs, beside 240 or 283 replies.

**Cause.** Each ID went to the sampler that would use it first, and only the replies had a reserve.

**Fix.** While forward packets can be marked, a third of the cap is kept for them.

**Test.** `TestRepliesLeaveAThirdOfTheCap`, and the reproducer.

**Cost.** Such a trace lasts until it has those marks or its window ends.
