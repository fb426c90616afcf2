# A revoked admin token replaced the inventory through an open stream

**Found by** an independent, model-run test of access control.

**Cause.** Only `WatchTrace` and a waiting `GetTrace` checked their token again.

**Fix.** `auth.StreamInterceptor` checks it after each received message and the end of the input, and before each sent one, for imports, exports, backups and restores. An import checks once more before its commit.

**Cost.** A backup or restore fails if its token expires meanwhile.

**Tests.** `TestRevokedTokenCannotFinishAnImport`, and the reproducer.
