# A restart hid the loss of a burst

**Found by** an independent, model-run check of clients' histories.

**How it showed.** A queue dropped 89 of 100 packets. After a restart of the collector at the end of the window, or of the last hop before it, the verdict was `no_loss`.

**Cause.** A reading over 2 s after the end of marking was discarded, because it may include later packets. After a restart of the last hop, no hop in the middle was read.

**Fix.** The sampler's own count of the packets after its last mark limits a late reading. If a last hop has restarted, every hop is read at the end, and its own balance decides. `TestDroppedBurstWithholdsNoLossAfterATracerFault` shows both.

**Failed attempt.** Heeding the balances of the hops changed nothing by itself, since they had no reading.
