# The backup of a newly empty cluster replaced the only good one

**Found by** an independent, model-run test of the operator's tools, as a lead.

**Symptom.** After the loss of every disk the controllers form a new cluster. The next scheduled `backup FILE` replaced the old cluster's backup and exited 0.

**Cause.** The command checked only that the new backup was complete.

**Fix.** It compares the tag ranges in the first record of both backups, so the format and the protocol are unchanged. A file with data is replaced only by a backup of the same cluster, or of one restored from that file or a later one. Otherwise the new backup is saved as `FILE.new-TIME`. A test for emptiness alone would not do: a scheduled import fills the new cluster. Cost: a script that reuses one path for two clusters must remove the file in between. A rollback of every disk keeps the cluster's identity, and is not detected.

**Tests.** `TestBackupOfAnotherClusterReplacesNoFile`, `TestBackupSucceedsOnlyThoseOfItsOwnHistory`.
