# An upgrade gives a running trace an outage that never happened

**Found by** an independent, model-run test of the upgrade.

**Symptom.** A trace that ran through the upgrade from 0.2.0, and whose agent then restarted, gave `tracer_unavailable` for the healthy time before the upgrade.

**Cause.** Controllers of 0.2.0 keep no record of live collectors, and a takeover counts the time before the first record as an outage.

**Fix.** A starting controller reads the last stored heartbeats of 0.2.0. One that lists a collector gives a period that ends at its wall time and is as long as its sequence. A stop of the cluster before the upgrade remains an outage. An outage of all collectors that ended under 0.2.0 left no record, and is not cited.

**Failed attempt.** Taking the period from the live heartbeats of the controllers not yet upgraded. They write none after the first upgraded one has converted the store.

**Tests.** `TestReleasedControllerShowsNoOutageBeforeTheUpgrade`, and the reproducer `operator/upgrade-invents-collector-outage`.
