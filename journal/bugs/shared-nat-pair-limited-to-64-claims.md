# Only 64 VMs behind one NAT address could be traced to one server

**Found by** an independent, model-run test of earlier leads.

**How it showed.** Of 70 healthy VMs, 6 were `records_incomplete`.

**Cause.** The agent kept claims in lists that each packet searched, and silently ignored a claim beyond 64 in one list.

**Fix.** Claims are indexed by their selectors, and have no such limit. Traces with one selector use [claims by key](../claims-by-key.md).

**Test.** `leads/shared-nat-pair-limited-to-64-claims`.
