# Concurrent `certs revoke` commands lost confirmed revocations

**Found by** an independent, model-run test of access control.

**Cause.** Each command read and replaced `ca.pem` without a lock. So did the creation of the enrolment authority.

**Fix.** `extendBundle` makes every such edit under the lock that the token file already used.

**Tests.** `TestConcurrentRevocationsAllStay`, and the reproducer.
