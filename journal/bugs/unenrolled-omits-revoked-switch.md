# `enrolment token --unenrolled` omitted a switch whose key is revoked

**Found by** an independent, model-run test of access control.

**Cause.** Only the reported expiry was looked at.

**Fix.** The list has `is_revoked`, which the command and the table use.

**Still open.** After the enrolment authority is replaced, the command omits the switches whose old certificates have not expired: the store does not know their issuer.

**Tests.** The reproducer.
