# A paused VM got `no_loss`

**Found by** an independent, model-run test of real hosts.

**How it showed.** The process that reads a VM's TAP interface was stopped. The guest received nothing, and the verdict was `no_loss`.

**Cause.** A TAP interface accepts 1,000 packets into its ring, and the agent logged each as delivered.

**Fix.** The agent reads the interface's `tx_packets`, which rises when a packet is read. If it has not risen for 1 s after a marked packet, later leaves have `is_unread`. They are unproven, and the verdict says that the guest had stopped reading. A [later fix](short-sample-misses-paused-vm.md) covers most of that first second.

**Test.** `TestPortIsUnreadOnlyWhileItsCountStandsStill`, `TestPortThatIsNotReadIsNoDelivery` and `leads/paused-vm-gets-no-loss`.

**Cost.** Up to ten netlink requests a second for each TAP interface that gets marked packets.
