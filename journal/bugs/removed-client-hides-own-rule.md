# Removing the client hides the server's own rule

**Found by** an independent, model-run test of [a fix](inbound-trace-shows-foreign-backend.md).

**How it showed.** After the sending VM was deleted, a limited token's inbound trace no longer showed its own rule.

**Cause.** A sender that has left the inventory may have been another tenant's during the trace, so everything is hidden.

**Fix.** None yet. `access/removed-client-hides-own-rule` is expected to fail. Left to try: hiding only the sender's addresses and the rules of its switch.
