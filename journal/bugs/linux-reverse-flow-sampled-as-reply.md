# A Linux agent sampled the destination's own flows as replies

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A flow that got every reply was `denied`, by a rule for another flow between the two VMs.

**Cause.** The reversed selector of two wildcard ports, or of a ping, also matches what the destination starts.

**Fix.** With two wildcard ports, a reply that is not delivered counts as another flow's unless a marked request went to its source port.

**Open.** Pings. Records have no echo identifier, and a sampler with one misses a single or repeated `ping -c 1`. Leaving out echo requests would hide their loss if the trace starts at the answering VM. No code was tried; left to try is the ICMP type in each record.

**Test.** `reproducers/connectors/linux-reverse-flow-sampled-as-reply`. `connectors/linux-reverse-ping-sampled-as-reply` is expected to fail.

**Cost.** The replies of such a trace are `sample_incomplete`.
