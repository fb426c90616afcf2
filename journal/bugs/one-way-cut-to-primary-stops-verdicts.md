# A collector that one controller could not hear gave no verdicts

**Found by** an independent, model-run test of partitions.

**How it showed.** With an MTU black hole from a collector to its primary controller, its traces had no verdict 75 s after their deadline, while every node was ready.

**Cause.** The collector leaves a primary only if that is silent, and its ticks still arrived. The other controllers kept listing the collector as live.

**Fix.** A controller ends a session on which no byte has arrived for 5 s, and does not call a session preferred whose ticks are unanswered.

**Rejected.** Ending it after some unanswered ticks: a controller that stops reading under a backlog would end healthy sessions.

**Test.** `TestSessionEndsIfNoReportArrives`. The tester's script passes with the black hole and with a one-way partition.
