# An early end during a store outage became a complete sample

**Found by** an independent, model-run check of recorded histories.

**How it showed.** The store was down for 20 s, and the collector restarted. Traces with 100 of 300 marks had `sample_complete`.

**Cause.** The owner stops marking even if it [cannot store the cause](early-end-cause-lost-in-takeover.md). The next one looked for an early end only while marking.

**Fix.** An owner that finds every forward sampler stopped, and no cause, applies the rules for an early end to the evidence. If none holds any more, the cause is still `sample_complete`.

**Tests.** `TestEndCauseThatWasNeverStoredSurvivesATakeover`, and the tester's script.
