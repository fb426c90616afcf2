# Progress called a switch silent that another collector reached

**Found by** an independent, model-run check of clients' histories.

**Symptom.** 7 of 12 streams had the notice `hop_unreachable` until the verdict `no_loss`.

**Cause.** The notices came from the owner's own connection.

**Fix.** A switch that another collector reaches gets no notice. The provisional counts are still those of the owner.

**Tests.** The reproducer `history/watch-reports-reachable-switch-as-silent`.
