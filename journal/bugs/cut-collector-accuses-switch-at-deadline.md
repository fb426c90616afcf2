# A collector that is cut off accuses a switch at a short deadline

**Found by** an independent, model-run test of partitions.

**How it shows.** With one of two collectors cut off from all switches, its traces with a deadline of 3 s end as `hop_unreachable`. Deadlines of 5 s get the right verdict, unless the cut comes in their last seconds.

**Cause.** A second driver is requested only after 3 s, and the verdict does not wait for it.

**Fix.** None yet. Left to try: `tracer_unavailable` if another collector is known to reach the switch. That knowledge can be 10 s old, so it would clear a switch that has just died, and the first traces after a cut do not have it.

**Test.** `TestCollectorThatIsCutOffUntilTheDeadlineAccusesNoSwitch` is expected to fail.
