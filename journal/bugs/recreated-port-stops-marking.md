# After its port was created again, a Linux sampler marked one packet

**Found by** an independent, model-run test of the connectors.

**How it showed.** A denial after a hard reboot of the VM was `sample_incomplete`.

**Cause.** The new sampler got the IDs that the closed one had left, and the agent credited its first mark to the closed one, so it offered no second.

**Fix.** A closed sampler holds only the IDs that it has used.

**Test.** `reproducers/connectors/recreated-port-stops-marking`.

**Cost.** None.

**The destination's port.** After it was created again, the collector opened no new sampler for the replies at a Linux agent. It now does when the port returns, which `connectors/recreated-destination-port-hides-denial` shows.
