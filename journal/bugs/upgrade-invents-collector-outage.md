# An upgrade gives a running trace an outage that never happened

**Found by** an independent, model-run test of the upgrade.

**Symptom.** A trace that ran through the upgrade from 0.2.0, and whose agent then restarted, gave `tracer_unavailable` for the healthy time before the upgrade.

**Cause.** Controllers of 0.2.0 keep no record of live collectors, and a takeover counts the time before the first record as an outage.

**Fix.** None yet. Ignoring that time would hide a real outage after a restart of all controllers, which looks the same. It needs a cause that says "unknown".

**Tests.** The reproducer `operator/upgrade-invents-collector-outage` is expected to fail.
