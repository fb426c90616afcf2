# `TestRecordsOutliveAKilledProcess` failed on a loaded machine

**Found by** a model-run pass of the tests.

**Symptom.** Once, an epoch with all its 400 records was not complete.

**Cause.** Read from the code: the child logs without a pause, and the goroutine that grows the file had no CPU. Records then wait on the heap, and the agent rightly calls their epoch incomplete.

**Fix.** The growth still runs beside the logging, but the test waits for it every 32 packets, which the reserve covers. A first fix ran it between packets, and a review found that weaker. Its assertions are unchanged.

**Tests.** The test itself.
