# Verdicts changed when a controller of 0.3.0 archived them

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** during a rolling upgrade: a limited token read "rule 7 of group sg-1", and later "rule (hidden)".
- **Cause.** Release 0.3.0 archives only the fields that it knows, so it dropped the wording and the owners of rules.
- **Fix.** Neither is stored while the latest heartbeat of a member is from 0.3.0. Waiting until every member is known to be upgraded was rejected: after a restart beside a dead member, or for an hour with an external etcd, it would hide rules for good in clusters that never ran 0.3.0. A controller of 0.3.0 that is down while an upgraded one starts is not known until its first heartbeat, and can archive the verdicts that are still in etcd then.
- **Test.** `operator/upgrade-drops-stored-wording`, `TestEarlierControllerCountsOnlyWhileItCanArchive`.
- **Cost.** Limited tokens see no rule in verdicts from the time of such an upgrade, as in those of 0.3.0.
