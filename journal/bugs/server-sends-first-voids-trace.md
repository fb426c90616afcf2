# A healthy connection whose server sent first was inconclusive

**Found by** an independent, model-run test of the fixes for replies.

**Symptom.** At a Linux agent the verdict said that the marks went to another flow, although there was none.

**Cause.** The fix for [a spent reply cap](predicted-sampler-spends-reply-cap.md) took every mark before the first request for another flow's.

**Fix.** Such a mark stays in the sample if it was delivered, its origin has one connection, and replies were marked after the request. The denied reply to a single query stays inconclusive if an earlier packet took the origin's only ID.

**Tests.** The reproducer `connectors/server-sends-first-voids-trace`.
