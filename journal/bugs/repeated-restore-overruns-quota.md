# A repeated restore overran the quota, and hung

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a failed restore of a store at 61% of its quota, the second raised NOSPACE and never returned.

**Cause.** The first attempt's keys stayed in the history, and a refused write was retried without a limit.

**Fix.** A restore compacts the embedded etcd after it has cleared the store. It checks the space before each attempt at a write, and fails with a message.

**Test.** `TestRestoreCanBeRepeatedWithinTheQuotaAndEndsBeyondIt`, and the reproducer.

**Cost.** None.
