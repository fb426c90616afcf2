# An earlier join token replaced a hand-issued key

**Found by** an independent, model-run test of access control.

**Cause.** An empty enrolment is dated from its first certificate, so that a later certificate wins after a restore. Join tokens were compared with that date too.

**Fix.** The enrolment also has the time at which the key was first seen, and a token must be later.

**Test.** The reproducer.
