# A healthy flow at several gateways was inconclusive

**Found by** an independent, model-run test of marking.

**Symptom.** With clients at four gateways, 9 of 9 default traces said that 31 to 50% of the packets could not be marked.

**Cause.** Each gateway got a large grant by its early rate. They ran out at different times, and the period lasted until the last did.

**Fix.** Each holds the IDs for 2 s, and all are stopped when one has used its last. That counts as a complete sample if they have used half of their IDs.

**Tests.** `TestHealthyFlowAtSeveralGatewaysGivesNoLoss`, and the reproducer.

**Rejected.** Ending the period at the first gateway's last mark would leave marks of the sample outside it.

**Cost.** About a tenth of the cap stays unused, and such a trace takes more writes.
