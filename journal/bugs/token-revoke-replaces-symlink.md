# `token revoke` through a symbolic link succeeded, and the token stayed valid

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** `atomicfile` renamed over the link, and left its target unchanged. Exports, backups and certificates had the same fault.

**Fix.** It resolves the link first, for the write and for the lock.

**Tests.** `TestRevocationFollowsASymbolicLink`, and the reproducer.
