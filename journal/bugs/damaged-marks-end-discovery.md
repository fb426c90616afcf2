# Damaged marks of another trace ended discovery

**Found by** reading the code behind a failure of the audit's check `conclusiveness`.

**Symptom.** With per-trace arming, a short sample began before its last hops were armed, paused for them, and was `sample_incomplete`.

**Cause.** A switch without records suspects loss after any damaged mark. Discovery took that for the loss of its own packet, and did not wait for it.

**Fix.** Only the suspicion of a switch that has logged a packet of the trace ends the wait.

**Test.** `TestDamagedMarksOfAnotherTraceDoNotEndDiscovery`.

**Cost.** A trace whose own marks are all damaged can begin its sample a transit bound later.
