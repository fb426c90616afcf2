# Probes reached a guest while the Linux agent was stopped

**Found by** an independent, model-run test of marking.

**How it showed.** The guest's socket got about 70 of 100 probes, and all 100 from a sender that was no peer.

**Cause.** Only the running agent discarded probes, only from peers, and the collector resumed them after 10 s.

**Fix.** A tc filter that outlives the agent discards probes from any sender. The collector sends none while a hop of the path has no agent, and ends the trace when that hop is down.

**Test.** `TestProbeNeverReachesAGuest`, `TestNoProbeIsSentToAHopWithoutAnAgent`, and `reproducers/marking/probe-reaches-guest-behind-linux-host`.

**Cost.** One more tc program on the underlay, and a `clsact` qdisc that stays. The first probes still reach a host on which no agent has run since its boot.
