# Replacing the authority cut off every enrolled switch

**Found by** an independent, model-run test of access control.

**Cause.** The enrolment authority is a second root in `ca.pem`, and a renewal replaced that file by one without it.

**Fix.** When `certs renew` moves a controller from another authority, it first copies the enrolment authorities that the controller trusts. It takes none from other roles or from a revoked
controller, whose files could add a root. The manual replaces the enrolment authority afterwards, because the leaked controller had its key.

**Tests.** The reproducer.
