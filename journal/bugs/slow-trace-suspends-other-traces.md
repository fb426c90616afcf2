# A slow trace suspended the other traces of its flow

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** Beside a trace with `--window 1h`, a default trace marked nothing for up to 10 s, and missed a denial of 3 s.

**Cause.** The group drew the next marked position from the interval of the sampler whose turn it was.

**Fix.** It draws from the interval of the fastest ready sampler, and again when a faster one wakes.

**Test.** `TestSlowSamplerDoesNotSuspendAFastOneOfItsFlow`, and the reproducer.

**Cost.** A group with different rates scans its ready samplers for each packet that it does not bypass.
