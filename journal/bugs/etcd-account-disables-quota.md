# With an ordinary account at etcd 3.6, the store counted as empty

- **Found by** an independent, model-run test of the operator's tools, with etcd 3.6.5.
- **Showed** as a store that filled until etcd refused every write, without a refusal at 85% or an alert.
- **Cause.** That version gives its status only to the role root, and the controller took the denial for an outage.
- **Fix.** After a denial, the size, the quota and the alarm come from the member's `/metrics`, twice a second. If that fails too, the controller logs an error every 30 s.
- **Rejected.** Refusing such an account: clusters of 0.2.0 run with one.
- **Test.** `TestSizeOfAnExternalEtcdThatDeniesItsStatusIsExported`. The tester's script needs etcd 3.6, which CI lacks.
- **Limit.** etcd's metric lacks an alarm from before its last restart. The size is still known then.
