# A link that only strips marks was named if its receiver speaks protocol 1 and holds packets

**Found by** the project's simulation, in under 1% of such traces.

**Cause.** A counter is read after the drain. Protocol 1 does not say when that was, and the collector took the start of the drain for it. The reading at the start of an interval then included later packets, which looked lost.

**Fix.** Such a reading may include packets until the collector received it. A sender that does not count marked packets is not compared while another trace marks the flow.

**Test.** `TestStrippingLinkBeforeASlowReceiverOfProtocol1IsNeverNamed`.
