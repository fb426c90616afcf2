# A reused slot gave one flow's drops to another

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Six traces of a healthy flow ended as `no_neighbor`.

**Cause.** The oldest slot was reused while its packet was still in the host.

**Fix.** A slot has an expiry time, and a packet takes only an expired one. A drop with another packet's header is ignored.

**Test.** `TestSlotIsNotReusedWhileItsPacketIsInTheHost`, and `reproducers/connectors/reused-slot-blames-healthy-flow`.

**Cost.** Without a free slot a packet is not marked, or its arrival is a gap.
