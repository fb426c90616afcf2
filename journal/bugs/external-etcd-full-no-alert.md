# With an external etcd at its quota, no alert could fire

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as `hoptrace_store_out_of_space` 0 under etcd's `NOSPACE` alarm.
- **Cause.** Only the embedded member set the gauge. etcd before 3.6 reports no quota, and no flag gave it.
- **Fix.** A controller reads each member's status every 2 s, also before the store opens. `--store-quota-bytes` is accepted with an external etcd.
- **Test.** `TestSpaceAlarmOfExternalEtcdIsExported`.
- **Later.** The quota is [read from etcd's metrics](external-etcd-fills-without-refusal.md).
