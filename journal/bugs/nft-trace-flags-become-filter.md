# The flags of a packet logged by `nft monitor trace` became a filter

**Found by** an independent, model-run test of the reports.

**Cause.** That tool prints a packet in the syntax of a rule.

**Fix.** A line with `trace id ... packet:` has no conditions.

**Tests.** `TestRemarksAndPayloadsDoNotChangeTheFlow`, and the reproducer.
