# A filtered list silently omitted a trace whose request was damaged

- **Found by** an independent, model-run review of the known issues.
- **Showed** as an empty, complete list for the trace's tenant.
- **Cause.** A request that could not be decoded was summarized as an empty one, and only a damaged verdict counted as damage. The index copied that summary.
- **Fix.** Such a trace counts as damaged while it runs, after its verdict and in the index, so lists and incidents say that they are incomplete.
- **Test.** `TestADamagedRequestMakesListsOfItsTenantIncomplete`.
