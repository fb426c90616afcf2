# The lab called a true stall of a real agent untrue

**Found by** a run of `TestLinuxScenario` on overloaded cores.

**How it showed.** `the interruption hop_stalled at "hv-a" is untrue`.

**Cause.** The agent had not run for over a second, and rightly reported that. The lab measured such starvation only for stand-in switches. Keeping the agent from its CPU for 2.5 s gave the same finding.

**Fix.** The lab reads from the kernel how long each real agent waits for a CPU and for RCU grace periods, and records 750 ms of that within 1.5 s as a stall. The same experiment then passed.

**Test.** `TestProcessThatWaitsForItsCPUIsStarved`.

**Cost.** None.
