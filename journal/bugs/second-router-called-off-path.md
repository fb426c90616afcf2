# The router of the destination's network was called off the path

**Found by** an independent, model-run test of real hosts.

**How it showed.** The second of two routers had lost its route. The site was right, but the action sent the engineer to the first router. 0.4.0 did not have this bug.

**Cause.** The plan had a destination in another network, but not that network's routers and gateways.

**Fix.** They are hints now, also for a destination that is found by its public address.

**Test.** `TestPlanHasTheRoutersAndGatewaysOfARoutedDestination` and `trial/second-router-called-off-path`.

**Cost.** Such a submission reads the destination's network, and its trace has more hints. Neither was measured.
