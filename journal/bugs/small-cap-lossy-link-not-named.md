# With a cap of 40, a link that loses a third of the packets is not named

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md). 0.2.0 named the link.

**Cause** (read, not confirmed). The order test needs 20 marks that crossed, and the deficit test a sample that is long against the transit bound. The sample has 17 and lasts 1.3 s.

**Open.** The earlier fix stays, because a wrong link is worse than no link. Left to try: add the sender's readings after the last mark to `listFlowCounts`, and keep the verdict waiting while the
counts show loss. At 33% the deficit test then needs about 15 s.

**Test.** The reproducer, expected to fail.
