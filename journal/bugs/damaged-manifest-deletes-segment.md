# One flipped bit in a manifest deleted every copy of a segment

**Found by** an independent, model-run test of durability.

**How it showed.** After one bit of the archiver's database had flipped, it deleted an intact object from the bucket, or expired a new segment on all disks.

**Cause.** Stored values had no checksum, and a controller acted on its own member's copy. etcd compares the members only after a compaction.

**Fix.** Store format 4 appends a CRC-64 of key and value, which package `kv` adds and verifies for every request and watch. One flipped bit is corrected; otherwise the value comes from another member. A value that is damaged on all members is replaced by one that no decoder accepts, and a file whose positions the manifest does not cover is never garbage. At each start, and after a failed checksum, a member compares a digest of its keys with the others, and is replaced if a majority differs. That also finds damaged keys, revisions and tombstones.

**Test.** `TestDamagedValueOfAnyKindChangesNoTrace`, `TestSegmentWhoseManifestEntryIsLostIsKept`, `TestCorruptDatabaseIsReplacedBeforeTheMemberIsReady`, `TestStoreOfFormat3OpensAndGetsChecksums`, and the reproducer with and without `--disks`.

**Cost.** 8 bytes a value. Each start reads the database twice more, and once on every other member. The first upgraded controller converts the store, and the others refuse requests until they are upgraded.

**Rejected.** Rewriting every value in the upgrade: log entries are ordered by their revisions, and a nearly full store has no space for a second copy. The revision of `hoptrace/checksum-start` tells old values from new ones, and long-lived ones are rewritten in the background. etcd's `HashKV` was rejected for the comparison, because it blocks writes and needs equal compactions.

**A bug of the fix.** The first digest read etcd's records in pages with a limit. etcd appends its buffered records to each page, even after a commit, so the next page skipped records, and an intact member could be replaced. A warning in a run of `retention` showed it. The digest reads ranges of revisions without a limit; see `TestIntactMembersAgreeUnderReadsWritesAndCompactions`.
