# Traces from a backup of 0.2.0 are kept for a whole further retention

**Found by** an independent, model-run test of the storage fixes.

**Cause.** Such a backup has neither the ages of its traces nor its own time, and an unknown age counts as 0.

**Open.** An age from the restoring controller's wall clock would let a wrong clock delete the restored traces, which is worse. No other source exists: 0.2.0 writes the same backup of an idle cluster
at any time. Dating the traces by their distance from the newest one would trust the old cluster's wall clocks, and leaves the newest unchanged.

**Failed attempt.** With ages from the wall clock, the reproducer passed in its one run. But a restore of the saved backup of 0.2.0, by a clock more than the retention after its traces, kept 2 of its 20
traces. The controller cannot tell that from a clock that is ahead, so the change was undone.

**Left to try.** The operator could state the backup's age in a new option of `restore`. Nothing automatic is left.

**Test.** The reproducer, expected to fail.
