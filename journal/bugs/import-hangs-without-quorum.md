# An import waited for 15 minutes at a controller that lost its quorum

**Found by** an independent, model-run test of the clients.

**Cause.** The quorum was checked only before the upload, and the store retries until its context ends. The import was committed whenever the quorum returned.

**Fix.** An import, a dry run and an export end with `unavailable` once a probe of the store has failed and the store is silent for another 5 s.

**Test.** The reproducer.
