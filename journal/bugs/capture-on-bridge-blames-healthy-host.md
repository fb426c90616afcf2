# A capture on a bridge made a healthy host drop every packet

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** With tcpdump running, delivered packets were "dropped", and a real denial lost its rule.

**Cause.** The copy that the host's stack frees as `OTHERHOST` was a proven drop, and replaced any earlier one.

**Fix.** Such copies are ignored. A drop is unproven if a copy left by an unlisted interface, and has no reason if its copies have different ones.

**Test.** `TestFrameForAnotherEthernetAddressIsNoProvenDrop`, `TestDropIsUnprovenIfACopyLeftByAnUnlistedInterface`, and `reproducers/connectors/capture-on-bridge-blames-healthy-host`.

**Cost.** A frame that a routing host ignores for its Ethernet address is a gap.
