# Removing the client hides the server's own rule

**Found by** an independent, model-run test of [a fix](inbound-trace-shows-foreign-backend.md).

**How it showed.** After the sending VM was deleted, a limited token's inbound trace no longer showed its own rule.

**Cause.** A sender that has left the inventory may have been another tenant's during the trace, so everything is hidden.

**Fix.** The tuples stay hidden. A rule is shown if it refused a packet from another switch, on the traced NIC's switch, for an address that only this NIC had there at the submission and has now.

**Tests.** `TestRuleTowardTheTracedNICIsShownOnlyIfItIsKnownToBeOwn` and `access/removed-client-hides-own-rule`.
