# A lossless migration voided the whole sample

**Found by** an independent, model-run test of verdicts.

**How it showed.** A VM migrated 2 s into a trace, and the inventory followed 1 s later. The verdict was `sample_incomplete`.

**Cause.** Nothing marks or counts the flow until the new switch has a sampler, and that gap lay inside the period.

**Fix.** The sample [begins again](../../internal/verdict/README.md#replaced-packets) after the gap, if the earlier packets are provisional and no count misses a packet. `sample_restart` and the headline say so.

**Test.** `TestSampleBeginsAgainAfterAnInterruption`, and the reproducer.

**Still open.** A migration or a reroute among the last 66 IDs leaves too few for a sample, and the cap allows no more. Ending the period before the event was rejected: a loss that begins with it would get `no_loss`. `TestLosslessRerouteGivesNoLoss` is expected to fail.
