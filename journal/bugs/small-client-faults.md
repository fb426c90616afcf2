# Four faults of `verify`, `batch`, incidents and the page

**Found by** an independent, model-run test of the clients, by reading the code.

| fault | fix | test |
|---|---|---|
| `verify` accepted an export with another ID, filter or inbound flow. | It compares them with the evidence. | `TestVerifyRejectsAlteredExports` |
| A row of a batch failed if the last verdict came between its refusal and the check for running traces. | It is retried if a verdict came during the attempt. | `TestBatchRetriesARefusalThatPrecedesItsLastVerdict` |
| A page whose traces all had a hidden rule ended an incident's list, as if the key were guessed. | The key is guessed only if no page shows the rule. | `TestPageWithOnlyHiddenRulesDoesNotEndAnIncidentsList` |
| The form of a rerun had the rate 1.125, which it refuses as ambiguous. | It has 1.1250. | `TestParseAcceptsEveryFormattedRate` |
