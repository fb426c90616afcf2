# After a reboot of the first hop, a window ended up to half-way through

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** A trace with a window of 60 s said `no_loss` after 32 to 47 s, and missed an outage at 52 s.

**Cause.** The reboot voided a round of grants, and the rest was used at the same rate.

**Fix.** If the rate is one that spreads the cap over the window, it is lowered so that the remaining IDs last.

**Test.** `TestHealthyTraceLastsForItsWindow`, and the reproducer.

**Cost.** The sample is thinner after the reboot. An agent of protocol 1 that is already marking keeps its rate.
