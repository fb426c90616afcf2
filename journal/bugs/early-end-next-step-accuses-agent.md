# After an early end, the next step accused a healthy agent

**Found by** an independent, model-run test of verdicts.

**Symptom.** The direction without loss asked for a longer deadline and a check of its first hop.

**Cause.** Every `sample_incomplete` had the same text, whatever `end_cause` was.

**Fix.** After an early end, the headline and the next step say so, and name no switch.

**Cost.** None.

**Tests.** `TestEarlyEndAccusesNoAgent`, and the reproducer.
