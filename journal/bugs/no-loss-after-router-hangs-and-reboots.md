# A router that hung and rebooted got `no_loss`

**Found by** an independent, model-run test of the fixes to sampling. No release has the bug.

**How it showed.** A flow of short connections lost 19% of its packets at the router. The sample began again after the reboot, and left the loss out.

**Cause.** `restartSample` required only that no count missed a packet. That is also true where no count exists, as for connections with one mark each.

**Fix.** A mark that vanished toward a restarted hop stays in the sample. One that was sent to an unarmed hop leaves it only if the last hops behind that hop were not armed either, so that no delivery could have been logged.

**Test.** `TestUncountedLossAtAHopWithoutARuleIsNotLeftOut`, and the reproducer.

**Cost.** A healthy wildcard is [inconclusive after an agent outage](agent-outage-voids-wildcard-trace.md) again.
