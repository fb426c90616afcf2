# A power failure could lose audit entries

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** The file was never synced. The rotation library also removed a rotated file before its compressed copy was durable.

**Fix.** Each entry waits for a sync, which concurrent entries share. It covers a file that was just rotated, and the directory. The controller compresses rotated files itself.

**Cost.** With `--audit-log`, an audited request waits for up to two syncs.

**Tests.** `TestAuditEntriesShareSyncsAndAreDurableOnReturn`, `TestAuditSyncerFollowsARotation`. Neither cuts the power.
