# A retired host renewed after its ID was given to a new one

**Found by** an independent, model-run test of access control.

**Cause.** A removal only hid the enrolment.

**Fix.** Controllers mark the enrolments of removed switches. `--unenrolled` includes those, and the old key is refused at another agent address.

**Rejected.** Refusing the key at the same address too: after one mistaken import, every switch would need a new token. Revoke the key for that case.

**Test.** The reproducer.
