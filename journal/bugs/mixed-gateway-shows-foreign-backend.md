# A gateway with two exits revealed another tenant's backend

**Found by** an independent, model-run test of [a fix](inbound-trace-shows-foreign-backend.md).

**How it showed.** In 3 of 5 wildcard traces, a limited token saw another tenant's private address, and in a variant its rule.

**Cause.** A node has the tuple of one packet and the exit port of another. Both addresses at an external port were taken for the caller's.

**Fix.** The destination is known only if the node has no tunnel exit and does not translate it. `marking/mixed-gateway-shows-foreign-backend` shows it.
