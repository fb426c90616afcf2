# `no_loss` although the busiest gateway denied 4.5% of its packets

**Found by** an independent, model-run test of marking.

**Symptom.** 85% of a flow entered at one of 8 gateways. 22 of 80 traces said that 296 marks exclude a loss of 1.1%, while the flow lost 3.9%.

**Cause.** Every gateway had the same rate limit, so the busy one made 37 marks. The proof took all marks for one uniform sample.

**Fix.** A gateway with under two thirds of its proportional marks counts as partly uncovered. The collector divides the rate by the gateways' matched packets, once the flow has more than can be marked.
A spread rate is no longer divided by the number of gateways.

**Tests.** `TestUndersampledGatewayWithholdsNoLoss`, `TestHealthyFlowAtSeveralGatewaysGivesNoLoss`, and the reproducer, in which 40 of 40 traces name the rule.

**Cost.** A gateway with few packets gets fewer marks than before, and each active one is asked for its status about 50 times.
