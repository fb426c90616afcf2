# Late records filled the store for ever

**Found by** an independent, model-run test of the store.

**How it showed.** 120 traces got their late records at once, etcd raised NOSPACE, and no trace finished or was archived afterwards.

**Cause.** Nothing checked the space for late records, and every step that frees space needs a put, which etcd refuses under its alarm.

**Fix.** Late records wait above 88% of the quota. The controller drops the commit, and asks the collector for it again once it has reserved the space. One trace at a time may exceed the limit while no finished trace waits for the archive, so some trace always finishes. The embedded etcd's own limit is above the quota, which leaves room for the writes that reclaim space.

**Test.** `TestLateRecordsLeaveSpaceForVerdicts`, `TestOneTraceAtATimeFinishesInAFullStore`, `TestCommitWithoutSpaceIsRequestedAgainOnceThereIsSome`, and the reproducer.

**Cost.** The database file can exceed `--store-quota-bytes` by an eighth, or 128 MiB. Near the quota, attachment takes longer.

**Rejected.** Keeping a waiting commit in the controller: it would hold the collector's budget of 128 MiB, and block its verdicts. A refusal would count toward the 20 after which a collector gives up.
