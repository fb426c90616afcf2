# A reported verdict becomes `store_restored` if every copy of it is lost

**Found by** an independent, model-run test of durability.

**How it showed.** A trace ran at the backup and then ended `denied`. With the whole data directory lost, the restored trace ended as `store_restored`.

**Cause.** No surviving file has the verdict.

**Fix.** Open, and none is possible: the backup is the same whatever the verdict became, and the switches released the records once it was stored. A verdict in any surviving segment is kept; see [restore-replaces-verdict](restore-replaces-verdict.md).

**Test.** `reproducers/durability/k25-reported-verdict-replaced`, which is expected to fail.
