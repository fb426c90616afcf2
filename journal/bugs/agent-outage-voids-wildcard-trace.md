# A router without its agent voided every healthy trace of a wildcard

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 3 of 3 traces were `hop_restarted`. With per-trace arming, a reroute to unarmed hops gave `hop_not_armed` in the same way.

**Cause.** The packets that passed the router unlogged were replaced only if the path's counts were complete. Those of a wildcard never are, and a new hop has none yet.

**Fix** of the reroute. As for a [migration](healthy-migration-inconclusive.md), the sample begins again after the last such packet, if the last hop was not armed either. `TestSampleBeginsAgainAfterAnInterruption` shows it.

**Failed attempt.** Beginning again after an agent outage [hid the loss at a router that hung](no-loss-after-router-hangs-and-reboots.md), and was undone. Without complete counts, a stripped mark and a lost packet leave the same records.

**Fix** of short outages. Even a restart of 0.2 s voided a trace whose every mark was delivered, because the collector's own pause left too much of the period uncovered. If no mark is unproven and the new agent
states that its datapath kept running, the sample now begins again after the restart. Of 12 simulated traces of 40 or 4,000 connections with outages of up to 9 s, 8 to 9 give `no_loss` at 30 marks a second, and 11 to 12 at 5.
Hardly any did before. `TestSampleBeginsAgainAfterAShortAgentOutage` shows it.

**Still open** if a mark passes the router without its agent: one that was in flight, or any after the pause of 10 s. `TestHealthyWildcardGivesNoLossAfterAnAgentOutage` and the reproducer are expected to fail.

**Examined and not built.** A connection's own counts prove such a mark delivered only if it had an earlier one, which 78% of the reproducer's connections have. A counter for the whole wildcard at the last hop's port
is exact only if both ends read it at the same marked packets, which takes a second count in the records of every agent. A longer pause would delay the marks that show a dead router.
