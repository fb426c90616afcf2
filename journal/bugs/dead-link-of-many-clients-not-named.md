# A dead link was not named if each client address sent one packet

**Found by** an independent, model-run test of flows with many clients.

**Symptom.** `udp * -> SERVER:53` over a dead link gave `mark_unverified` for all 299 marks.

**Cause.** A requested counter covered every port of a wildcard, but one pair of addresses. Each started after its client's only packet.

**Fix.** If both ends report `counts_prefixes`, the counter has the prefixes of the trace's selector. The stand-in and the Open vSwitch agent do. It is optional, because the datapath's drain must cover those packets.

**Tests.** The reproducer `marking/dead-link-of-many-clients-not-named`, and `TestCounterCoversAPrefixOnlyIfTheDatapathSupportsIt`.

**The Linux agent** followed later. Its programs found counters by a hash of the exact addresses. They now also look a tunnel packet up under each of at most 16 masks in use, and a network with such a counter skips the prefilter. `TestLinuxAgentCountsPrefixes` checks the counts. An agent of 0.2.0 has no such counter.
