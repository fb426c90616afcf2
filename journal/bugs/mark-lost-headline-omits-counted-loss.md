# The headline omitted a counted loss

**Found by** an independent, model-run test of the reports.

**Symptom.** For an MTU black hole, `mark_lost` said that the packets may have been delivered, while the counts missed 31%.

**Cause.** Counts were worded only beside a loss site or as the reason itself.

**Fix.** A direction without a loss site gives its missing counts and their location in the headline, and its next step starts there.

**Cost.** None.

**Tests.** `TestCountedLossLeadsTheAdviceOnLostMarks`, and the reproducer.
