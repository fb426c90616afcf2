# A trace did not follow a VM back to an earlier host

**Found by** an independent, model-run test of recorded histories.

**How it showed.** The verdict was `nic_not_found` at the host that the VM had left.

**Cause.** The new origin equalled the first one and was discarded as known, although that one's sampler had closed for good.

**Fix.** A location is compared with the latest origin only. An origin that has lost its port gets a successor even on its own switch.

**Test.** `TestEverySelectorOfANICFollowsItThereAndBack`, and the reproducer.
