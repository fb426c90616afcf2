# `TestLinuxScenario` traced a flow before its fault existed

**Found by** a loop of that test.

**How it showed.** 1 of 19 runs on a busy machine failed: `full-reply-uplink` was `no_loss`. The log of `ping` shows that the shaper took effect after the sample, so the verdict was true.

**Cause.** The lab submitted a trace 0.5 s after it had started `tc`, which took about 5 s.

**Fix.** A trace waits until the faults of its tenant are in effect. The earlier failure with `mark_unverified` did not recur, and its cause stays unknown.

**Test.** `TestWaitForFaultsWaitsForTheTenantsOwn`.

**Cost.** None.
