# A healthy flow to a load balancer was inconclusive if it started after the trace

**Found by** an independent, model-run check of clients' histories.

**How it showed.** The forward sample was `sample_incomplete`: 5 to 12% of the packets could not be marked.

**Cause.** A sampler holds the IDs for its next second, and its rate was measured over the whole window, with the idle time. It got too few, and waited for each grant. The report had suspected the replies' reserve.

**Fix.** That rate is measured from the first mark on.

**Test.** `TestBalancedFlowThatStartsLateGivesNoLoss`, and the reproducer.

**Cost.** None measured.
