# A Linux agent sampled the destination's own flows as replies

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A flow that got every reply was `denied`, by a rule for another flow between the two VMs.

**Cause.** The reversed selector of two wildcard ports, or of a ping, also matches what the destination starts.

**Fix.** With two wildcard ports, a reply that is not delivered counts as another flow's unless a marked request went to its source port.

**Test.** `reproducers/connectors/linux-reverse-flow-sampled-as-reply`. Pings have [a fix of their own](linux-reverse-ping-sampled-as-reply.md).

**Cost.** The replies of such a trace are `sample_incomplete`.
