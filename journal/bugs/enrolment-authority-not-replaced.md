# The repair for a stolen enrolment authority left the fleet unreachable

**Found by** an independent, model-run test of access control.

**Cause.** A controller loaded that authority once. An agent slept until its next check-in, for up to a day, although its certificate no longer verified.

**Fix.** The controller reads the authority for each request, and signs nothing while it does not trust it. An agent checks its own certificate every 5 s, and checks in when that fails.

**Tests.** The reproducer.
