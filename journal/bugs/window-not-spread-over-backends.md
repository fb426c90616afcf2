# A window sampled a load balancer's replies for only a quarter of its time

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With 8 backends the replies' IDs were used after 15 to 18 s of 60, and a loss from 35 s on gave `no_loss`.

**Cause.** Each backend marked at the rate that was meant for all replies.

**Fix.** A backend marks the same share of a connection's replies as of its requests, so all together mark at the forward rate.

**Test.** `TestWindowIsSpreadOverBackends`, and the reproducer.
