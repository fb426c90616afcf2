# Traces from a backup of 0.2.0 are kept for a whole further retention

**Found by** an independent, model-run test of the storage fixes.

**Cause.** Such a backup has neither the ages of its traces nor its own time, and an unknown age counts as 0.

**Open.** An age from the restoring controller's wall clock would let a wrong clock delete the restored traces, which is worse. Left to try: date them by their distance from the backup's newest
traces, and take the smaller of both ages. That needs a second pass over the backup.

**Test.** The reproducer, expected to fail.
