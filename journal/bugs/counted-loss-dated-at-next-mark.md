# `unsampled_loss` gave a time at which nothing was lost

**Found by** an independent, model-run test of the verdicts.

**How it showed.** With one mark in 10 s, an outage was dated up to 17 s late.

**Cause.** The deficit between two marks went into the later mark's period of the timeline, however short that was.

**Fix.** That period starts at the mark before, and one with a deficit after the last mark lasts until marking ended.

**Test.** `TestCountedLossIsDatedFromTheMarkBeforeIt`, and the reproducer.

**Cost.** The periods of a timeline can differ in length.
