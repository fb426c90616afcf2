# With an ordinary account at etcd 3.6, the store counted as empty

- **Found by** an independent, model-run test of the operator's tools, with etcd 3.6.5.
- **Showed** as a store that filled until etcd refused every write, without a refusal at 85% or an alert.
- **Cause.** That version gives its status only to the role root, and the controller took the denial for an outage.
- **Fix.** After a denial, the size and the quota come from the member's `/metrics`, twice a second, and the alarm from a transaction that writes nothing. If that fails too, the controller logs an error every 30 s.
- **Rejected.** Refusing such an account: clusters of 0.2.0 run with one.
- **Test.** `TestSizeOfAnExternalEtcdThatDeniesItsStatusIsExported`. The tester's script needs etcd 3.6, which CI lacks.
- **Failed attempt.** The alarm first came from `etcd_debugging_server_alarms`. An independent, model-run test of this fix showed that it counts each activation and only one disarm, so every trace was refused until etcd restarted. The test now raises the alarm twice.
