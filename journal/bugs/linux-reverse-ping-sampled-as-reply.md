# A Linux agent sampled the destination's own pings as replies

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A ping that got every reply was `denied`, by a rule for the echo requests of its target.

**Cause.** The reversed selector of a ping matches every ICMP message between the two addresses.

**Fix.** The kernel keeps the identifier and the type of each marked echo message that leaves for a port, and the sampler of replies matches only their answers. At an agent that cannot, each delivered identifier gets a sampler.

**Test.** `connectors/linux-reverse-ping-sampled-as-reply`, also with equal identifiers and with a trace that starts at the target; `TestRepliesHaveAnEchoIdentifierUnlessTheAgentSeparatesThem`.

**Limits.** Flow counters have no ICMP type, so the denial of a reverse ping with the same identifier gives `unsampled_loss`; `connectors/mutual-pings-with-one-identifier` is expected to fail.
The counts equal those of a real loss of unmarked replies, so the proof cannot tell them apart. The type would have to be in the key of every agent's counters, which was not tried. Other agents than this one separate pings only by their identifiers.

**Cost.** At an agent of 0.2.0, a repeated `ping -c 1` gives `sample_incomplete` for its replies.
