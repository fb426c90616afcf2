# A trace did not follow a VM that was evacuated from a dead host

**Found by** an independent, model-run test of verdicts and histories.

**How it showed.** The verdict was `hop_unreachable`, while 2,200 packets from the new host were denied.

**Cause.** The inventory was asked only after the old switch had reported that it lacked the port.

**Fix.** It is also asked while that switch is unreachable. The old origin is stopped once the new one is open.

**Test.** `TestNICIsFollowedFromADeadHost`, and the reproducer.

**Cost.** A trace whose first hop is unreachable looks its NIC up twice a second.
