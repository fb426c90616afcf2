# `no_loss` for a period in which a router was dead

**Found by** the project's simulation, and on real processes an independent, model-run check of clients' histories.

**How it showed.** A router was dead for 45% of the stated period. Marking paused, and reordering made the counts partial.

**Cause.** The share of the flow that the sample could not see was estimated from times, and bounded by counts that had put the deficit down to reordering. Two saved schedules also had `no_loss` without any period.

**Fix.** The agent counts the packets that it could not mark. The premise `FlowCovered` takes those that no count shows delivered for lost, and `PeriodKnown` requires a period. Disclosed restarts of the first and last hops are left out, as before.

**Test.** `TestNoLossNeedsCoverage`, `TestSamplerCountsPacketsThatItCouldNotMark`, `TestSavedSchedules` (`no-loss-3`, `no-loss-6`, `omitted-stall`), and the reproducer: 0 of 600 verdicts. With 1,500 seeds each, those schedules failed 23, 539 and 349 times before, and never after.

**Cost.** In 2,000 small simulated schedules, 147 of about 4,600 `no_loss` are withheld, and in 400 of full size 2 of 885. With an agent of release 0.2.0 at the first hop, `no_loss` needs flow counts that cover the flow.

**Failed attempts.** The bound `(1 - share)^marks >= 0.1%` alone still let the reproducer fail: 7 marks tolerate 62%. The share is therefore also limited to a tenth. Counting the pauses of disclosed restarts and of replaced packets withheld 24 of 885 at full size.
