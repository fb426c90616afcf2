# The OVN test traced a port that its agent did not know yet

**Found by** a run of `.ci/run`.

**How it showed.** In `TestOVN/6.1` the first two marks of the routed flow arrived at hv2 and had no outcome, so the verdict was `records_incomplete`. hv2 counted 25 of 29 packets, and began to mark replies 0.6 s late.

**Cause.** The test adds vm3 after it starts the agents, and waited only until they served. An agent finds a new port at its next refresh, every 2 s. The verdict was true.

**Fix.** The test waits until the metrics of each agent show its peer and all of its ports.

**Test.** With `--refresh-interval 20s` on hv2, and vm3 added after that agent serves, the routed flow gave `records_incomplete` at hv2 without the wait and `no_loss` with it, in one run each.

**Wrong guesses.** Upcalls and ARP at the start of the flow: it had run for 11 s.
