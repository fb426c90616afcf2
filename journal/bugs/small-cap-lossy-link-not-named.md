# With a cap of 40, a link that loses a third of the packets is not named

**Found by** an independent, model-run test of the fix of [k1-stripping-link-named](k1-stripping-link-named.md). 0.2.0 named the link.

**Cause.** The order test needs 20 marks that crossed, and the deficit test counts that last long against the transit bound. The sample had 17 and lasted 1.3 s, and the sender's counts ended with it.
The delay test drew with replacement, which is weak if most packets are marked.

**Fix.** The delay test uses the hypergeometric probability. The counts include the sender's readings, and the verdict waits while the deficit grows.

**Test.** `TestLossyLinkIsNamedByFewMarks`, and the reproducer.

**Cost.** A trace whose link stays `mark_unverified` waits 10 s after marking. One that only the later readings prove waits about 5 s divided by the loss share, and under 2 minutes.

**A bug in the fix.** Readings were ordered by count alone, so two equal ones could bound an interval that ends before it starts. That named 1 of 5,000 lossless links; `stripping-link-copies-marks-of-idle-connections` in the simulation's testdata shows it.
