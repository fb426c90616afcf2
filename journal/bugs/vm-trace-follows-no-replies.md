# A trace of a VM followed no reply of short connections

**Found by** an independent, model-run trial of tickets on real hosts.

**Symptom.** `hoptrace trace --vm` gave `sample_incomplete` on Linux hosts while a rule denied every response to its queries.

**Cause.** With a destination prefix, each connection got its own origin of replies, which opened after its only reply.

**Fix.** If the request arrives with the client's own source address, one origin watches its service, with any client port.

**Tests.** The reproducer, which names the rule.

**Cost.** None measured.
