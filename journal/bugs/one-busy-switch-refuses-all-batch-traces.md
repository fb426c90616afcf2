# One switch at its budget made the cluster refuse every batch trace

**Found by** an independent, model-run test of the core.

**How it showed.** After one trace had waited 60 s for a router's budget, another tenant's batch trace on other switches was refused, while the collector was idle.

**Cause.** A collector reported the wait for any switch's budget as the age of its queue.

**Fix.** That wait counts only once at least 256 traces, and half of the collector's, wait for budgets. Such a flood still refuses all batch traces.

**Test.** `leads/one-busy-switch-refuses-all-batch-traces`.
