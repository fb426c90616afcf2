# Renewing an old controller's directory trusted a removed enrolment authority again

**Found by** an independent, model-run test of the operator's tools, as a lead from the code.

**Symptom.** `certs renew` on a directory of an earlier authority added its enrolment authorities to `ca.pem`, also one that was removed because its key was stolen.

**Cause.** Every controller that the current authority had not certified counted as moving to it.

**Fix.** They are adopted only in the middle of a replacement, when the directory and the authority trust each other, and only if the authority lists no enrolment authority.
A renewal also creates the file `enrolment-listed` beside a `ca.pem` that lists one, and none is adopted after that, so a removal without a successor lasts.

**Open.** One that is removed before the new authority's first renewal cannot be told from one that was never copied, if a controller still lists it. Never adopting would cut off
the switches of an operator who follows the steps of 0.2.0.

**Test.** `TestRenewalAdoptsNoRemovedEnrolmentAuthority`, and `TestRenewalAdoptsNoEnrolmentAuthorityThatWasRemovedWithoutASuccessor`, whose last case is expected to fail.

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
