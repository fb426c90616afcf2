# `no_loss` while a bursty connection lost every packet

**Found by** an independent, model-run test of verdicts.

**Symptom.** A connection that sent 200 packets every 5 s lost them all, 29% of the flow. 19 of 47 traces gave `no_loss`.

**Cause.** A steady connection used each slot of the rate limit, and only marked connections were counted.

**Fix.** [Delivery counters](../delivery-counters.md) count the whole wildcard.

**Tests.** `TestLossOfUnmarkedConnectionsWithholdsNoLossOnAnOffload`, and the reproducer: 0 of 16 traces give `no_loss`, and the deficits are 199 or 200 of the 200 lost packets.

**Cost.** The site is named only if a mark meets the loss, as in 9 of those 16 traces.
