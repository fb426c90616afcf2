# `counts_complete` for counts that omitted up to 30% of the period

**Found by** an independent, model-run test of the verdicts.

**How it showed.** With 90% loss, the counts had 447 of 576 packets.

**Cause.** Counts run from the first delivered mark to the last, and stayed complete while the omitted packets were under half of the missing ones.

**Fix.** A balance that omits over 2% is partial, and so is a path that has under 98% of the packets that the sampler counted.

**Test.** `TestCountsThatOmitTheEndsOfALossySampleArePartial`, and the reproducer.

**Cost.** Counts of heavy loss are mostly partial, and the headline says "at least".
