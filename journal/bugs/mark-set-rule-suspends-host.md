# A rule with a set of marks stops tracing on its host

**Found by** an independent, model-run test of [the fix for single values](unrelated-mark-rule-suspends-host.md).

**Symptom.** `meta mark { 1, 2 }`, a range or a verdict map makes every trace on the host `hop_not_armed`. 0.2.0 answered.

**Cause.** The agent evaluates only comparisons with one value, and takes every other use for one that its bits can change.

**Fix.** Open. Left to try: read the set's elements. The check stays, because without it a rule can drop a tenant's marked packets.

**Tests.** The reproducer `connectors/mark-set-rule-suspends-host` is expected to fail.
