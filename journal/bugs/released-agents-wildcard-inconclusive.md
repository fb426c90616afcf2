# A healthy wildcard is inconclusive until its first hop's agent is upgraded

**Found by** an independent, model-run check of clients' histories.

**How it showed.** With agents of 0.2.0, 6 of 6 traces were `sample_incomplete`, and the next step asked for a longer deadline.

**Cause.** Such an agent does not report which packets it could not mark, and a wildcard's counts start at each connection's first mark.

**Open.** Taking those packets for markable would bring back [no-loss-for-dropped-burst](no-loss-for-dropped-burst.md) and the like. The next step asks for the upgrade, or for a trace of one connection.

**Test.** `TestUnreportedMatchesAskForAnUpgrade`. The reproducer is expected to fail.

**Why the collector cannot fix it.** Statuses would show when the sampler held IDs, but the Linux agent of 0.2.0 also matches buffers of several segments, which it never marks, and no report tells it from another agent. A bulk connection that gets no mark and is denied at the last hop then gives the same reports as healthy connections that got none: the matched count exceeds the flow counts by the same number. Requested counters cover only links. With 300 connections and 150 marks, most connections never get a counter.
