# A clean restart of a Linux first hop voided its samples

**Found by** an independent, model-run test of marking.

**How it showed.** 15 of 20 traces were `hop_restarted`.

**Cause.** An offloaded epoch was always stored as incomplete.

**Fix.** `EndOffers` withdraws the offers at exit, and completes each epoch whose marks all have records. A first version stopped reading events before that, and left 9 of 20 on a busy machine.

**Test.** `TestEpochIsCompleteAfterEndOffersUnlessAMarkLacksItsRecord`, and `reproducers/marking/linux-restart-voids-sample`.

**Cost.** None. After a crash the epoch is still incomplete.
