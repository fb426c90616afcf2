# Audit entries were lost after the removal of the audit file

**Found by** an independent, model-run test of access control.

**Symptom.** After `rm audit.log`, 49 of 49 later creations were in neither the file nor the log.

**Cause.** The writer kept the descriptor of the removed file until the next rotation. The same writer renamed a named pipe or a device after 100 MiB, and a directory at once.

**Fix.** Before each entry the writer compares the file at the path with the previous one, and opens the path again if they differ. That costs one `stat` for each entry. Only a regular file is rotated.

**Rejected.** Opening the file for each entry: lumberjack rotates a file that it cannot open, as at the descriptor limit.

**Tests.** `TestAuditFileFollowsItsPath`, `TestAuditPipeIsNotRotated`, `TestAuditLogRefusesADirectory`, and the reproducer.
