# Restarting a host after the VM had left it voided a healthy trace

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** The verdict was `hop_restarted` or `hop_unreachable` for the old host, without an unproven packet.

**Cause.** The report that the port was removed was discarded with its epoch. Marking also paused for the old host, as for any hop of the path.

**Fix.** From evidence format 4 on, that report stays the origin's final one. A host whose ports have moved pauses nothing.

**Test.** `TestHealthyTraceLastsForItsWindow`, and the reproducer.
