# Renewing an old controller's directory trusted a removed enrolment authority again

**Found by** an independent, model-run test of the operator's tools, as a lead from the code.

**Symptom.** `certs renew` on a directory of an earlier authority added its enrolment authorities to `ca.pem`, also one that was removed because its key was stolen.

**Cause.** Every controller that the current authority had not certified counted as moving to it.

**Fix.** They are adopted only in the middle of a replacement, when the directory and the authority trust each other, and only if the authority lists no enrolment authority.
One that is removed in that interval without a successor cannot be told from one that was never copied. The manual's steps always create a successor.

**Test.** `TestRenewalAdoptsNoRemovedEnrolmentAuthority`.
