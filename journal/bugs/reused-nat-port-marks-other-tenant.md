# When a NAT reused the traced connection's port, the trace marked another tenant's replies

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A trace that waited for loss named the other tenant's rule, 5 minutes after its own connection had ended.

**Cause.** The translated tuple was watched for the rest of the window, and nothing checked whose replies had it.

**Fix.** An agent that follows deliveries forgets a tuple as soon as another flow may have taken it. For other agents the collector pauses a translated tuple that has been idle for 20 s. With any agent, a reply that a hop translates to an endpoint which no request had is left out of the evidence, and withholds `no_loss`.

**Test.** `TestFollowerForgetsATupleThatAnotherFlowMayHaveTaken`, `TestIdleTranslatedTupleIsNotMarked`, `TestRepliesOfAnotherFlowSupportNoClaim`, and the reproducer.

**Cost.** Each packet at a port takes one more table lookup while the switch watches any connection.
