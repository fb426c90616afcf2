# `no_loss` although the first reply was dropped after the trace was armed

**Found by** an independent, model-run test of what verdicts report.

**How it showed.** Of four pings, the first lost its reply, and the verdict said "all 3 sampled packets". A single query whose reply was denied gave `no_loss`.

**Cause.** The replies' sampler was opened only after the collector had learned of a delivery.

**Fix.** For an idle flow it is opened in advance, with one ID, at the destination's NIC or at the network's exits. Elsewhere the agent reports that it missed replies, and a flow without any other is inconclusive. If later replies are sampled, the headline says that the first were not.

**Test.** `single-query-with-denied-reply.txt`, `only-reply-precedes-its-sampler.txt`, `TestPlanPredictsWhereRepliesEnter`, `TestFollowerReportsRepliesFromBeforeItOpened`, and the reproducer.

**Cost.** An idle trace subscribes to up to 16 more switches, and ends 1 s later if a packet matched.

## It came back

**Found by** CI: the reproducer gave `no_loss` on "all 3 sampled packets" once, without the clause about the first replies.

**Cause.** Two, of which the first is inferred from that headline: the clause was absent only if the sampler had matched all 4 replies. 40 further runs on 3 busy cores did not show it.
With a status that holds the mutex for 2 ms longer, 1 of 24 runs gave the same headline, and none of 24 after the fix.

- A packet only tries to take its sampler group's mutex, and stays unmarked if that fails. The first delivery publishes a status, which takes that mutex about when the reply enters.
  Flow counters cover any later packet that is passed over, but they begin with the first mark.
- `FirstRepliesCovered` allowed 2 uncovered replies at any share. That also gave `no_loss` every time for a short flow whose replies were not predicted.

**Fix.** The packet that would get a sampler's first mark waits for the mutex. From format 6 on, a flow that began during the trace is `sample_incomplete` for one missed reply if every request has a mark, and otherwise for a tenth of the replies.
The headline's clause counts the sampled replies, and not the matched ones.

**Test.** `TestFirstMarkWaitsForTheMutexOfItsGroup`, `TestMissedFirstReplyOfAShortFlowWithholdsNoLoss` and `TestSummarySaysThatAMatchedFirstReplyWasNotSampled`.
One case of `TestRepliesThatPassBeforeTheyCanBeMarkedWithholdNoLoss` had expected `no_loss` without the first of 20 replies, and now expects `inconclusive`.

**Cost.** A slow flow that begins during its trace is inconclusive if the inventory cannot predict where its replies enter, as behind a load balancer. A rerun on the running flow answers it.

**Not changed.** If the rate limit marks only some requests, up to a tenth of the replies may precede the stated period. Withholding those would undo [late-balanced-flow-inconclusive](late-balanced-flow-inconclusive.md).
