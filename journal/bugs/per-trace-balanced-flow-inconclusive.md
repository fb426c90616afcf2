# With arming for each trace, a healthy flow to a load balancer was nearly always inconclusive

**Found by** an independent, model-run check of clients' histories.

**How it showed.** The replies were `sample_incomplete` in 11 of 12 traces: 6% of them could not be marked.

**Cause.** The replies' period began with the first backend's sample. The other backends were still sending discovery packets, and their replies between those counted as uncovered.

**Fix.** A backend that needs discovery counts as open from its first mark after it, so the stated period begins when the backends sample.

**Test.** `TestDiscoveryAtBackendsDoesNotCountAsUncovered`, and the reproducer. Of 16 simulated traces 13 are `no_loss`, where 4 were.

**Cost.** The replies' period is shorter by the discovery.
