# A healthy wildcard is inconclusive until its first hop's agent is upgraded

**Found by** an independent, model-run check of clients' histories.

**How it showed.** With agents of 0.2.0, 6 of 6 traces were `sample_incomplete`, and the next step asked for a longer deadline.

**Cause.** Such an agent does not report which packets it could not mark, and a wildcard's counts start at each connection's first mark.

**Rejected.** Taking those packets for markable would bring back [no-loss-for-dropped-burst](no-loss-for-dropped-burst.md) and the like.

**Fix.** Its window runs only while it can mark. If the window ran for all of the time between two statuses, every packet of that time was markable. Otherwise all unmarked ones count as unmarkable. The collector
stores that bound as the sampler's counts, and the premise is unchanged. A lost status or a change of owner only loosens it.

That is untrue of the Linux agent of 0.2.0, which also matches buffers of several segments and never marks them. No report tells it from another agent, but it refuses probes. So the collector installs a sampler
of probes that never gets an ID, and uses the bound only if that opens.

**Wrong guesses.** A requested counter with a filter would tell the two apart too, but its refusal sets `counter_error`, which ends the wait for a link's counters. The first version failed 1 to 3 of 6 traces,
because the window can stop microseconds before the sampler dates its close.

**Tests.** `TestStatusesBoundTheUnmarkablePacketsOfAReleasedAgent`, and the reproducer: 42 of 42 traces gave `no_loss`. With the counts removed from the agent, 11,500 simulated schedules had no false all-clear.

**Cost.** One more rule for a wildcard at such a first hop.

**Still open** with the Linux agent of 0.2.0, whose bulk connections give the same reports whether they are denied or delivered. The next step asks for the upgrade (`TestUnreportedMatchesAskForAnUpgrade`).
