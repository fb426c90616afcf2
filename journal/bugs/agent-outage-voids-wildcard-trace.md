# A router without its agent voided every healthy trace of a wildcard

**Found by** an independent, model-run check of clients' histories.

**How it showed.** 3 of 3 traces were `hop_restarted`. With per-trace arming, a reroute to unarmed hops gave `hop_not_armed` in the same way.

**Cause.** The packets that passed the router unlogged were replaced only if the path's counts were complete. Those of a wildcard never are, and a new hop has none yet.

**Fix** of the reroute. As for a [migration](healthy-migration-inconclusive.md), the sample begins again after the last such packet, if the last hop was not armed either. `TestSampleBeginsAgainAfterAnInterruption` shows it.

**Failed attempt.** Beginning again after an agent outage [hid the loss at a router that hung](no-loss-after-router-hangs-and-reboots.md), and was undone. Without complete counts, a stripped mark and a lost packet leave the same records.

**Still open** for the outage. `TestHealthyWildcardGivesNoLossAfterAnAgentOutage` and the reproducer are expected to fail.

Left to try: a counter for the whole wildcard at the last hop's port, compared with the first hop's matched count. Counters on the router's two links would leave the rest of the path uncovered.
