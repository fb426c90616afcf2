# `no_loss` although the first reply was dropped after the trace was armed

**Found by** an independent, model-run test of what verdicts report.

**How it showed.** Of four pings, the first lost its reply, and the verdict said "all 3 sampled packets". A single query whose reply was denied gave `no_loss`.

**Cause.** The replies' sampler was opened only after the collector had learned of a delivery.

**Fix.** For an idle flow it is opened in advance, with one ID, at the destination's NIC or at the network's exits. Elsewhere the agent reports that it missed replies, and a flow without any other is inconclusive. If later replies are sampled, the headline says that the first were not.

**Test.** `single-query-with-denied-reply.txt`, `only-reply-precedes-its-sampler.txt`, `TestPlanPredictsWhereRepliesEnter`, `TestFollowerReportsRepliesFromBeforeItOpened`, and the reproducer.

**Cost.** An idle trace subscribes to up to 16 more switches, and ends 1 s later if a packet matched.
