# A cancellation accused a switch that another driver reached

**Found by** an independent, model-run check of clients' histories.

**Symptom.** With one collector cut off from the last hop, 5 of 12 cancelled traces were `hop_unreachable` and lacked the proven loss.

**Cause.** The driver without evidence was due after 1.5 s, while the other waited for its link proof.

**Fix.** A driver that is cut off from a switch which others reach waits as long as for a link, and [writes last](second-driver-discards-proven-loss.md). Such a cancellation can take 15 s.

**Tests.** `TestDriverThatMayLackRecordsWritesItsVerdictLast`, and the reproducer `history/cancellation-accuses-reachable-switch`.
