# One flipped bit on the archiver changed a trace on all controllers

**Found by** an independent, model-run test of durability.

**How it showed.** A changed request, or a verdict marked as damaged, was archived, and the intact copies were removed from etcd. A backup succeeded.

**Cause.** The archiver read only its own member, and a request had no checksum. A checkpoint could spread a damaged value in the same way (K23).

**Fix.** The checksums of [damaged-manifest-deletes-segment](damaged-manifest-deletes-segment.md). A value counts as lost only if every member has it damaged; until that is known the read is `unavailable`. A backup with a lost value is incomplete.

**Test.** `TestDamagedValueOfAnyKindChangesNoTrace`, `TestBackupReportsALostValue`, and the reproducer with and without `--verdict`.

**Cost.** None beyond that of the checksums.
