# A JSON log with a URL lost its ports

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** The pattern that removes a URL's query extended to the previous space, which in compact JSON is many fields away.

**Fix.** It ends at quotes and field separators.

**Tests.** `TestOrdinaryWordsAndQuantitiesAreNoPorts`, and the reproducer.
