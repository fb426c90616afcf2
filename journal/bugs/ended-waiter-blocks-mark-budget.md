# A trace that ended while it waited for a budget held up later ones

**Found by** a model-run review of 0.4.0.

**How it showed.** A batch trace that fitted a gateway's budget was `sample_incomplete` after 114 s, with one mark.

**Cause.** The ended trace's entry stayed in the switch's queue, which only the end of a reservation processed.

**Fix.** The end of a waiting trace, and a change of the collector's share, process the queue too.

**Test.** `TestTraceThatEndsWhileItWaitsForABudgetHoldsUpNoOther`.
