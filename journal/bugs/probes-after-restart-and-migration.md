# The verdict of probes said that the flow bypasses a first hop which had carried it

**Found by** a campaign of the simulation.

**How it showed.** The first hop restarted, lost some probes further on, and the VM then migrated. The cause said that the flow's own packets enter at another first hop.

**Cause.** The restart had destroyed that hop's count of the flow's packets, and the missing count was taken for 0.

**Fix.** The probes stay unproven, and the cause says that it is unknown whether the flow enters there.

**Test.** `TestSavedSchedules/probes-after-restart-and-migration`.
