# A fast restore passed the quota

- **Found by** a failure of `TestRestoreCanBeRepeatedWithinTheQuotaAndEndsBeyondIt` on a loaded machine, which is also its test.
- **Showed** as a successful restore of 4 MB into an etcd with a quota of 1 MiB.
- **Cause.** Both the restore and etcd compared with the database's size at its last commit, which lacked the restore's writes.
- **Fix.** The restore counts what it has written as a lower bound of the usage.
