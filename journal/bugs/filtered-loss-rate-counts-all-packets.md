# A filtered trace gave the loss rate of all packets

**Found by** an independent, model-run test of verdicts.

**How it showed.** The lead said that 0.6% of the packets matching the filter were lost. The guests lost 2.9% of them.

**Cause.** Flow counters count every packet of a connection, whatever the filter.

**Fix.** With a filter, the lead gives the lost share of the marks.

**Test.** `verdicts/filtered-loss-rate-counts-all-packets`.

**Cost.** The lead of a filtered trace has no rate from counts.
