# Probes named the host of a VM that no longer has the source address

**Found by** an independent, model-run test of the clients.

**Cause.** The inventory chose the port at which probes start. Its spoof check refused them, and that counted as the flow's loss.

**Fix.** At a port that the request did not name, that drop is unproven unless the flow's own packets entered there. The headline says where the probes started.

**Open.** A port without a spoof check accepts the probes, and no switch knows that its guest lacks the address. The verdict is then that of another VM's path.

**Tests.** `TestSpoofCheckOfProbesIsNamedOnlyAtAConfirmedSource`, `TestOriginOfProbesSaysWhetherItWasLookedUp`, and the reproducer.
