# After a reboot of the first hop, a window ended up to half-way through

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** A trace with a window of 60 s said `no_loss` after 32 to 47 s, and missed an outage at 52 s.

**Cause.** The reboot voided a round of grants, and the rest was used at the same rate.

**Fix.** If the rate is one that spreads the cap over the window, it is lowered so that the remaining IDs last.

**Failed attempt.** The first fix computed one rate for both directions, once. A run of CI then got `no_loss` after 51 s, and the simulation after 44 s: a direction cannot use the IDs that the other holds, and the count of those came from an old status. A rate for each direction alone made it worse (35 s), because of that count. It is now extrapolated, and the rates are computed again after each grant.

**Test.** `TestHealthyTraceLastsForItsWindow`, `TestBothDirectionsLastForTheWindowAfterAReboot`, and the reproducer.

**Cost.** The sample is thinner after the reboot. An agent of protocol 1 that is already marking keeps its rate.
