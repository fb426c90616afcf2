# After a rollback of the store, a new trace got the ID of a lost one

- **Found by** an independent, model-run review of the known issues.
- **Showed** after `member vouch` for an old disk, and after a cluster of one started from an old disk.
- **Cause.** The tag counter is rolled back with the store.
- **Fix.** A vouch raises the Raft term by 2^32. A reservation whose response has such a term first adds a random skip to the counter; see [trace-tags.md](../trace-tags.md). So does the first one of a controller that is the only voter or has no member, and the first after a probe has seen the revision fall.
- **Rejected.** A skip by the vouched controller after its start: another controller can reserve first, and a crash loses it.
- **Test.** `TestNewTraceAfterAVouchGetsNoLostTracesID`, `TestOldDiskOfTheOnlyControllerRepeatsNoID`.
- **Cost.** Two more writes before the first trace after such a start.
- **Open.** Two restores of one backup, or two rollbacks to one state, have the same input, so only chance separates their tags (`TestRestoresOfOneBackupShareNoTag`, expected to fail). A rolled-back external etcd can hand out a block before a probe notices.
- **Why it stays open.** This is reasoned, not built. Two restores that share no disk, bucket or clock must choose their tags without knowing of each other, and 62 bits bound what chance can do. The test's 8 million pairs
  would still overlap in about 1 run of 130 with a span of 2^61, which leaves no room for a second restore in a row. A span of 2^52 makes an overlap 64 times rarer, but leaves room for hundreds of restores, not 15,000.
  A restore that finds segments of the other already starts above them.
- **Left to try.** Longer tags, which change the mark on the wire, or a registry of restores outside the cluster.
