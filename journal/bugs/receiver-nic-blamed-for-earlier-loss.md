# A NIC was tied to a loss that ended before its first discard

**Found by** an independent, model-run test of verdicts.

**Symptom.** `receiver_nic_dropped` for discards 20 s after the last lost packet.

**Cause.** A watermark had only the time of the last discard, and the verdict tested no upper bound.

**Fix.** Watermarks list the last 8 periods of discards. One must overlap the time from the marking of the lost packets until the transit bound and 2 s after they left; a Linux agent polls its counters that often. An upper bound on the last time alone would have cleared a NIC that goes on discarding.

**Cost.** With an agent of 35bfb27 only the last discard is known, so a NIC that discards after the loss too is not mentioned.

**Tests.** `TestNICDiscardsMustOverlapTheLoss`, `TestWatermarkListsThePeriodsOfNICDiscards`, and the reproducer.
