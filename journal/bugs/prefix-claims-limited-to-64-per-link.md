# A link served only 64 claims with a prefix

**Found by** an independent, model-run test of verdicts.

**How it showed.** Beside 64 traces of whole VMs through one gateway, further ones were `records_incomplete`.

**Cause.** The agent kept claims in lists that each packet searched, and silently ignored a claim beyond 64 in one list.

**Fix.** Claims are indexed by their selectors, and have no such limit. Traces with one selector use [claims by key](../claims-by-key.md).

**Test.** `verdicts/prefix-claims-limited-to-64-per-link` with its variant.
