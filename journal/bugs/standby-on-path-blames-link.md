# A standby that was also a later hop was not asked

**Found by** an independent, model-run test that followed a lead from the code.

**How it showed.** It took over the address, its records overflowed, and the link to the old router was named.

**Cause.** `servesOtherHop` exempted such a member from every premise.

**Fix.** Format 6 has no exemption.

**Test.** `leads/standby-on-path-blames-link` and `TestNoStandbyIsExcusedWithoutEvidence`.

**Cost.** A restart or an overflow of such a member withholds the link.
