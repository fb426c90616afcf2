# A link that lost nothing was named

**Found by** the project's simulation, and on real processes an independent, model-run check of clients' histories.

**How it showed.** A link stripped some marks and delayed some packets within the transit bound. Next to an agent without flow counters, stripping alone was enough.

**Cause.** Thresholds took delayed packets for a deficit, which hid the surplus of the stripped ones. Without counters, a link that any mark crossed was taken to carry all.

**Fix.** `evidence/linkloss.go` is a last gate: some interval must have more departures than a lossless link could have, or one of the tests in [verdicts.md](../../docs/verdicts.md#flow-counts) must hold. A link without flow counters gets requested ones. On a link that delivers other packets, the late-arrival margin runs from each.

**Test.** `TestLosslessLinkThatStripsAndDelaysIsNeverNamed`, `TestLossyLinkIsNamed`, `TestSavedSchedules` (`link-named-2`, `-4`, `-6`), and the reproducer. A campaign of 20,000 lossless links with stripping, delays, jitter, copies, stalls and protocol 1 named none.

**Cost.** A verdict on a link with partial loss comes about 4 s later. Without flow counters, 3% loss at 100 packets a second is named in 2 of 8 simulated traces, where it was in 8. Marks that vanish just before their sender restarts stay `mark_unverified`.

**Failed attempts.** The order test accepted a requested deficit of one packet, and named 2 of 20,000 lossless links; it needs 3, in an interval of half the longest, because frequent readings always find a short one. The longest alone missed 10% loss in 3 of 8 traces. Counts taken after the last mark crossed named a stripping link that had become slow, so they allow for the margin. Three scripts in the simulation's testdata, `stripping-link-*` and `stragglers-between-requested-readings`, show those. A margin from each packet on silent links too broke the time limits of `TestTraceReachesItsVerdict`, and no wrong site needs it.

**Later.** [Stripped marks beside an outage](stripped-marks-beside-an-outage.md), [slow packets behind lost ones](slow-packets-behind-lost-ones.md) and [detours](briefly-slow-stripping-link-named.md) passed this gate.
