# Packets that were under way for 3 s were named as lost behind earlier losses

**Found by** the project's simulation.

**Symptom.** A link lost packets and then delivered the last marks after about 3 s. They were among its losses.

**Cause.** On a link where nothing arrived, the late-arrival margin ran from the first vanished mark. The last ones got only the transit bound.

**Fix.** The margin runs from each packet. `LossSite.arrival_timeout` states the time, and the headline says "not seen by B within 5 s" in place of "never seen by B".

**Tests.** `TestRegressions/dead-link-recovers-slow` and `/lossy-link-becomes-slow`, `TestVerdictOnAVerySlowLinkStatesOnlyWhatWasObserved`.

**Cost.** The verdict on a dead link comes up to 4 s later: after 14.1 s in `TestTraceReachesItsVerdict`, whose limit was 11.5 s. Its two limits for dead links grew by the margin.
