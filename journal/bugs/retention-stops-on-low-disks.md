# Nothing expired while all disks were low

**Found by** an independent, model-run test of the storage fixes.

**Cause.** Without a healthy controller, all act as the archiver, and each advanced the retention clock. Each write restarts the others' measurement, so the clock stood still.

**Fix.** Only the first live controller advances the clock in that case.

**Wrong guess.** Keeping the measurement when another controller rewrites the same value would let the clock overtake that controller's reading, and shorten a retention.

**Tests.** `TestTracesExpireWhileEveryDiskIsLow`, and the reproducer.
