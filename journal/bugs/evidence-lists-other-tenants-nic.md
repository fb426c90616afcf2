# The evidence named the VM behind another tenant's public address

**Found by** an independent, model-run test of the access fixes.

**Cause.** `Evidence.destinations` was added at the same time as the redaction, which did not check it.

**Fix.** The evidence is withheld unless every destination's port is the caller's.

**Tests.** `TestPrefixDoesNotRevealAnotherTenant`, and the reproducer.
