# With an external etcd 3.4.16, acknowledged traces were `not_found`

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** after short pauses of one etcd member: a controller answered `not_found` for acknowledged traces until its restart.
- **Cause.** etcd before 3.4.31 and 3.5.13 can send a progress notification ahead of the events that it covers. `sendChanges` took its revision as reached, and resumed from there. So does `clientv3` when it reconnects.
- **Fix.** Each watch asks its member's version. With an old one it watches all keys, takes its revision from events alone, and starts again if a revision is skipped. A controller refuses etcd before 3.4, and 3.5.0 to 3.5.2.
- **Test.** `TestEarlyProgressOfOldEtcdSkipsNoEvent`, `TestCheckEtcdVersion`. The refused versions were not run.
- **Cost.** With an old etcd a controller receives every event twice, other applications' included, and needs the permission to read them.
- **Rejected.** Refusing every etcd before 3.4.31: it stops clusters that can be served.
