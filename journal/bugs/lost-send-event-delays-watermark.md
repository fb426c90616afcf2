# A lost event held a Linux agent's watermark for 30 s

**Found by** CI, after a larger event had moved the point at which a test's ring buffer fills.

**How it showed.** `TestFullRingBufferIsAGapAndLosesNoPacket` got no watermark within 30 s.

**Cause.** A packet whose send event was lost seemed to be in its qdisc until the timeout.

**Fix.** Watermarks do not wait for a queued packet that the gap of lost events covers.

**Test.** That test.

**Cost.** None.

**Second cause.** The test later took 32 s in every run, and sometimes failed. The exemption ended at the start of the round that found the loss, but the agent was paused during that round. It now ends with the gap.
