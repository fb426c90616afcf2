# A collector without file descriptors accused healthy switches

**Found by** an independent, model-run check of recorded histories.

**Symptom.** `hop_unreachable` and an incident for a switch to which no packet was sent.

**Cause.** Every error of a dial counted as the switch's.

**Fix.** A lack of descriptors, memory or local ports is a `tracer.LocalError`. It is not reported as switch health, the verdict is `tracer_unavailable` with the error, and its duration is an outage once it has ended. The trace still asks for a second driver.

**Cost.** None measured.

**Tests.** `TestCollectorsOwnFailureAccusesNoSwitch`, `TestOnlyALackOfLocalResourcesIsALocalError`, `TestLocalErrorIsNotReportedAsSwitchHealth`, and the reproducer.
