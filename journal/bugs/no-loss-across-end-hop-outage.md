# `no_loss` although the first or last hop was down

**Found by** a model-run review of the fix for [a router's outage](k7-no-loss-across-router-outage.md).

**How it showed.** A host forwarded nothing for 3.5 s of an 11 s sample. The verdict was `no_loss`, with that time disclosed as a restart. A host that dropped every packet for 2 s and then lost its records gave the same.

**Cause.** Every restart of an end hop was left out of the period. No report told a restart of the agent from one of the datapath, and the unknown was taken for the harmless case.

**Fix.** An agent states `Config.DatapathUptime`. The premise `EndHopsForwarded` gives `hop_restarted` unless the datapath has run since before the first mark. The Linux agent states the kernel's uptime, the
Open vSwitch agent the age of the bridge's socket, and the stand-in switch the time since its last stop or stall. Marks whose records a restart destroyed are not replaced if the hop had reported a sign of loss.
The checker no longer excuses a disclosed restart in which the switch was stopped.

**Test.** `TestOutageOfAnEndHopWithholdsNoLoss`, `TestLossWhoseRecordsAnEndHopDestroysWithholdsNoLoss`.

**Cost.** A healthy flow is `hop_restarted` after any restart of an end hop whose agent states no uptime, such as one of 0.2.0.

**Not built.** A sample that begins again after the outage still says `no_loss` for a flow that has just lost packets. The time at which the connection closed does not bound the outage, because a process may hang before it is killed.
