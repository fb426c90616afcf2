# A fragment that waited for reassembly kept a lossy link from being named

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** A flow of fragmented datagrams crossed a lossy link, or an MTU black hole, to a Linux host with connection tracking. Every trace gave `records_incomplete`.

**Cause.** The surviving fragment waits in the kernel's reassembly queue without an event, so the agent declares a gap. A gap did not say which records it stood for. It therefore
voided the proof that the other fragments never arrived, although no arrival was missing.

**Fix.** `Gap.lacks_only_outcomes`, which `Agent.DeclareUnknownOutcome` sets, says that the gap hides no arrival. The premises about a link's receiver and the checks for stripped marks ignore
such a gap. Every claim about the hop itself still fails on it. A gap that merges with any other loses the flag, and a collector of 0.2.0 ignores the field and stays inconclusive.

**Rejected.** Omitting the gap, or logging a drop for the fragment, would make its unknown fate a loss at the hop. Changing only the premises would name links while the checks for stripped
marks, which skip a receiver with a gap, are off.

**Left as it was.** A probe, an arrival from an address that is no peer and one without a free slot keep the full gap, because they may lack a flow count. So do the gaps of the Open vSwitch agent and of standbys.

**Test.** `TestGapOfOutcomesHidesNoArrival`, `TestGapOfOutcomesChangesNoCheckOfALink`, `TestGapLacksOnlyOutcomesUnlessAnArriveMayBeLost`, and `reproducers/connectors/reassembly-hides-lossy-link`.

**Cost.** One optional field in the agent protocol and in evidence.
