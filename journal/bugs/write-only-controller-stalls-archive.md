# A controller that could write but not read stayed the archiver

**Found by** an independent, model-run test of partitions.

**How it showed.** With an MTU black hole from the leader to the first controller, nothing was archived and no alert fired.

**Cause.** Its reports were still committed, so the others took it to be live. Its own view was stale, and had nothing to archive.

**Fix.** After a report without an answer it reads the store, and reports that it is loading until that succeeds.

**Failed attempt.** The timeout of Raft streams alone did not help: the stream of heartbeats has only small packets.

**Test.** `availability/write-only-controller-stalls-archive`.
