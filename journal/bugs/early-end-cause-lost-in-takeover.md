# A takeover turned an early end into a complete sample

**Found by** an independent, model-run check of recorded histories.

**Symptom.** 30 of 300 traces that had stopped early said `sample_complete`.

**Cause.** The cause was only in the owner's memory. The next owner found stopped samplers and took the default.

**Fix.** The owner stores `stop_cause`, and any owner stops the samplers when it sees that. If the store has not answered for 1 s, marking stops anyway, and the next owner [derives the cause again](early-end-cause-lost-in-store-outage.md).

**Cost.** One more write for a trace that ends early.

**Tests.** `TestEndCauseSurvivesATakeover`, and the reproducer.
