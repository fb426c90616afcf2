# Under etcd's quota alarm, the status said that no collector runs

**Found by** an independent, model-run test of the operator's tools.

**Cause.** A controller learns of collectors from stored heartbeats. While none could be stored, it reported its last list as current, and after a restart that is empty.

**Fix.** While the latest heartbeat has failed, `GetStatus` sets `are_collectors_unknown`, the command line says so, and `live_collectors` is NaN, which does not fire `HoptraceNoCollector`.

**Test.** `TestCollectorsAreUnknownUnderTheSpaceAlarm`.
