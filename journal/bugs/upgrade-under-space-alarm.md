# A rolling upgrade stalled under etcd's space alarm

- **Found by** a model-run review of the upgrade.
- **Showed** when the first upgraded controller was not ready after 60 s, and said that it waited for a quorum.
- **Cause.** It must write to convert the store. Its own etcd has headroom above the quota, but only the leader clears the alarm, and that of 0.2.0 has none.
- **Fix.** Before the conversion, a controller clears the space alarms of the embedded etcd. A member without space applies the write and raises its alarm again. With an external etcd it logs what the operator has to do.
- **Test.** `durability/upgrade-under-space-alarm`. The log message for an external etcd has none.
