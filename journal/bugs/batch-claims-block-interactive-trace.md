# 64 batch traces blocked an interactive one over VXLAN

**Found by** an independent, model-run test of the limits.

**How it showed.** The trace of a 65th connection between two VMs was `records_incomplete` at its deadline.

**Cause.** The agent kept claims in lists that each packet searched, and silently ignored a claim beyond 64 in one list.

**Fix.** Claims are indexed by their selectors, and have no such limit. Traces with one selector use [claims by key](../claims-by-key.md).

**Test.** `limits/batch-claims-block-interactive-trace`, and `TestClaimsOfOtherConnectionsBetweenTwoAddressesHaveNoLimit`.
