# When a NAT reused the traced connection's port, the trace marked another tenant's replies

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A trace that waited for loss named the other tenant's rule, 5 minutes after its own connection had ended.

**Cause.** The translated tuple was watched for the rest of the window, and nothing checked whose replies had it.

**Fix.** An agent that follows deliveries forgets a tuple as soon as another flow may have taken it. For other agents the collector pauses a translated tuple that has been idle for 20 s. With any agent, a reply that a hop translates to an endpoint which no request had is left out of the evidence, and withholds `no_loss`.

**Test.** `TestFollowerForgetsATupleThatAnotherFlowMayHaveTaken`, `TestIdleTranslatedTupleIsNotMarked`, `TestRepliesOfAnotherFlowSupportNoClaim`, and the reproducer.

**Cost.** Each packet at a port takes one more table lookup while the switch watches any connection.

**A port that is taken within 5 s.** The first hop marks a packet of each burst that follows four idle intervals of the rate limit. For a single connection behind a source NAT, replies after such a pause are therefore marked only once a request has been. `TestFollowerDoesNotMarkAFlowThatTakesTheTupleAtOnce` shows it.

**Still open.** A port that is taken sooner, 0.13 s at the default rate, or from one connection of a wildcard. The delivering hop then sees the same packets as for the traced flow. `TestFollowerDoesNotMarkAFlowThatTakesTheTupleBetweenTwoMarks` is expected to fail.

**Failed attempt.** Marking a reply only while the latest request is a marked one. A server that answers each burst after its last request then got 2 marks in 20 bursts (`TestFollowerMarksTheDelayedRepliesOfATranslatedBurst`).

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
