# A node whose own certificate had expired ignored every new revocation

**Found by** an independent, model-run test of access control.

**Cause.** A reload took all three files or none.

**Fix.** When it fails, the revocations of `ca.pem` are still added to the material in use. Its authorities are not, so a half-copied directory changes no trust.

**Tests.** The reproducer.
