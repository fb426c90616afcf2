# A guest's own tunnel made the counts invent a loss

**Found by** an independent, model-run test of the Linux agent.

**How it showed.** A lossless flow of a tenant's VXLAN overlay gave `unsampled_loss`, with 50 of 400 packets missing at the first host.

**Cause.** The inner headers of an offloaded buffer counted as payload, so N full segments counted as N + 1 at the port and as N at the underlay.

**Fix.** If `gso_type` has a tunnel, the payload starts after the buffer's inner transport header. The same code covers GRE and IPIP, which were not run.

**Test.** `TestOffloadedBufferOfAGuestsTunnelIsCountedInSegments` counted 26 for 21 segments without the fix.
