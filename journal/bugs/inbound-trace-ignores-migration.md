# An inbound trace gave `no_loss` for the time after a migration

**Found by** an independent, model-run test of real OVN.

**How it showed.** A VM with a distributed floating IP migrated to a chassis that dropped its packets. The verdict was `no_loss` for the whole window.

**Cause.** The first hop was the external port of the old chassis. That port never disappears, and only origins at a NIC were followed.

**Fix.** An origin at the switch of a NIC that is its own gateway has `followed_port`. It is treated as a stale port is: once it is idle the NIC is looked up, and a successor opens on its new switch. The reproducer now names the queue there.

**Test.** `TestPlanWatchesWhereTheRequestedFlowCanEnter` and `ovn/inbound-trace-ignores-migration`.

**Cost.** A lookup every 3 s while such a flow is idle.
