# Replacing the authority made revoked keys valid again

**Found by** an independent, model-run test of access control, which followed the manual.

**Cause.** Revocations are lines of `ca.pem`. A renewal replaced a node's file by the new authority's, which trusted the old authority and lacked those lines.

**Fix.** `certs renew` first copies the revocations of all its node directories into the authority's file. It then refuses a revoked key whatever the order of its arguments, and later `certs issue` commands
pass the lines on. The manual's first step copies the whole file.

**Cost.** A revocation cannot be undone by editing only the authority's file.

**Tests.** `TestNewAuthorityAdoptsTheRevocationsOfItsNodes`, and the reproducer.
