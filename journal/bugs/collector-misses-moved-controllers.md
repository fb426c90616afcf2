# A collector did not follow a controller to a new address

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After each controller had been removed and added under its name at another address, acknowledged traces got no verdict.

**Cause.** A collector does not dial the advertised address of a controller that it reaches at a configured one. It remembered for ever which name had answered there.

**Fix.** A configured address stands for its controller only while ticks arrive from it.

**Tests.** The reproducer `operator/collector-misses-moved-controllers`.
