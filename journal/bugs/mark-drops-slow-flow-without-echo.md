# Without echo replies, marks dropped a slow flow's full-size packets

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** All 107 packets of 12 s were lost, and the healthy link was named.

**Cause.** The agent relied on its own MTU. Every packet was marked, so the counts equalled those of a dead link.

**Fix.** Toward a peer that has never answered, a packet within 20 bytes of the MTU of the interface by which it came leaves without its mark.

**Test.** `TestFullSizePacketHasNoMarkIfThePeerAnswersNoEcho`, and `reproducers/connectors/mark-drops-slow-flow-without-echo`.

**Cost.** A flow of full-size packets to such a peer is `mark_lost`, also if the underlay has room or is dead. A guest with a lower MTU than its port is not protected.
