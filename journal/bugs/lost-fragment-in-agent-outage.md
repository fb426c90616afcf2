# `no_loss` covered a packet that lost a fragment at a hop without its agent

**Found by** a campaign of the simulation.

**How it showed.** A router without its agent removed the marks of 8 packets and fragmented one, whose second fragment was dropped. The verdict was `no_loss` for a period that included them.

**Cause.** The path's counts balanced, so the packets were left out and the restart was not listed. Counters see only first fragments, and no hop logged that there were others.

**Fix.** The restart is an interruption whenever marked packets were left out for it, so the verdict claims nothing about that time. The rest of the sample keeps its `no_loss`.

**Test.** `TestSavedSchedules/lost-fragment-in-agent-outage`.
