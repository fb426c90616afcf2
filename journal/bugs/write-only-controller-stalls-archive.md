# A controller that could write but not read stayed the archiver

**Found by** an independent, model-run test of partitions.

**How it showed.** With an MTU black hole from the leader to the first controller, nothing was archived and no alert fired.

**Cause.** Its reports were still committed, so the others took it to be live. Its own view was stale, and had nothing to archive.

**Fix.** After a report without an answer it writes no other until a read succeeds.

**Failed attempt.** The timeout of Raft streams alone did not help: the stream of heartbeats has only small packets. Reporting that it is loading ended the stall, but such a report holds back the compaction of the store up to its quota.

**Test.** `availability/write-only-controller-stalls-archive`.
