# A listed flow credited all its loss to one site

**Found by** an independent, model-run test of verdicts.

**How it showed.** A router dropped 49 marks and a host denied 83. The list said that the host denied 132.

**Cause.** A flow had the sum of all sites, and the index of the largest.

**Fix.** `other_site_count` has the part of the other sites, which the list gives separately.

**Test.** `verdicts/lost-flow-credits-all-loss-to-one-site`.

**Cost.** None.
