# `no_loss` while a rule denied every reply of short connections behind a NAT

**Found by** an independent, model-run test of recorded histories.

**How it showed.** 10 of 24 traces said `no_loss` with "replies were not sampled", while 0 of 730 replies arrived.

**Cause.** Each connection's origin opened after its only reply, and replies that nobody had watched left the outcome to the forward sample, like replies that did not come.

**Fix.** The delivering hop learns the tuple before the reply enters. Replies leave the outcome to the forward sample only if they were watched and none came, or cannot be marked at all.

**Test.** `short-connections-with-denied-replies.txt`, `TestNoRepliesAreClaimedOnlyOfWatchedConnections`, and the reproducer.

**Cost.** With an agent that does not follow deliveries, a flow of single packets is inconclusive even if it has no replies.
