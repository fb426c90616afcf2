# Adding a collector made verdicts report an outage

**Found by** an independent, model-run check of recorded histories.

**Symptom.** Traces that moved to a new collector ended as `tracer_unavailable`, which hid the faulty switch.

**Cause.** A new owner took the time since the trace's last write for an outage. A healthy owner may write nothing for minutes.

**Fix.** Each controller records when some collector was live (`ownership.Availability`), and sends those periods with a takeover. Only the rest is an outage. A controller that has just started learns the current period from the heartbeats of the others. A time of which it knows nothing, such as one without a quorum, counts as an outage. From evidence format 4 on, a first hop's own report of a stall, a restart or a missing sampler outranks an outage that ended 12 s or more before the verdict, and no outage is cited for a sample that an early end stopped. Rejected: the last time at which the previous owner was live, because a second takeover just after an outage would hide it.

**Cost.** One number in each heartbeat. The periods are lost when all controllers restart.

**Tests.** `TestOutageIsTakenFromTheControllersAndStored`, `TestAvailabilityHasOnlyTimesWithALiveCollector`, `TestOutageIsCitedOnlyIfItCutTheSampleShort`, and the reproducer.
