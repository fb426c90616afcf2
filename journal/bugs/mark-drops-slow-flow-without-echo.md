# Without echo replies, marks dropped a slow flow's full-size packets

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** All 107 packets of 12 s were lost, and the healthy link was named.

**Cause.** The agent relied on its own MTU. Every packet was marked, so the counts equalled those of a dead link.

**Fix.** Toward a peer that has never answered, a marked tunnel packet has at most `--min-underlay-mtu` bytes, by default 1,280. A first fix relied on the MTU of the guest's port, and still lost packets if the underlay carried less than that.

**Test.** `TestMarkDropsNoPacketIfThePeerAnswersNoEcho`, `TestFullSizePacketHasNoMarkIfThePeerAnswersNoEcho`, and `reproducers/connectors/mark-drops-slow-flow-without-echo`.

**Cost.** Without that flag, a flow of packets above about 1,200 bytes to such a peer is `mark_lost`, also if the underlay has room or is dead.
