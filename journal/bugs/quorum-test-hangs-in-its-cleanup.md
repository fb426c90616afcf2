# A test without a quorum hung in its cleanup

**Found by** a run of `.ci/run`.

**How it showed.** `TestBackupFailsOnceTheQuorumIsLost` did not end.

**Cause.** The test cut the store off while its replica was still loading, with its lock held. The cleanup stops the archive first, which waited for that lock, and the store only afterwards.

**Fix.** The test's requests resume when it ends.
