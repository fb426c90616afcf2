# A second driver stored a verdict without the loss that the owner had proven

**Found by** an independent, model-run check of clients' histories.

**Symptom.** A router denied a flow and then became unreachable. With two collectors, 4 to 9 of 12 verdicts were `hop_unreachable`, and the denials appeared as late records.

**Cause.** Both drivers settled when the switch counted as down, or at the deadline, and the first write won. The second driver had never reached the switch.

**Fix.** A driver that may lack another's records writes later: a second driver that has never heard from a needed switch by 3 s, and one that knows another collector to have reached it by 1.5 s. At a due time the delays are a seventh of that, within the deadline. Two drivers that each lack a switch of the other still race.

**Attempts.** Bids in the stored state were rejected for a write for each trace of an incident. A third of the delay at a due time passed the deadline in `TestTraceReachesItsVerdict`.

**Tests.** `TestDriverThatMayLackRecordsWritesItsVerdictLast` failed without the fix. The reproducer is `history/second-driver-discards-proven-loss`.
