# An inventory that was ahead of a migration hid a denial

**Found by** an independent, model-run test of the fixes to sampling. No release has the bug.

**How it showed.** The inventory named the new host while the VM still ran on the old one. A denied flow with a packet every 5 s got `no_loss` or `no_traffic`.

**Cause.** The fix for [stale ports](stale-port-hides-migrated-vm.md) took 1 s without a match as proof that the VM had left, and stopped the only sampler that saw the flow.

**Fix.** Both samplers run until the new one has matched a later packet. The new one holds at most one ID before that, and stays open for the IDs that the old one may return. A verdict leaves out a stopped origin only if its successor has matched.

**Test.** The reproducer.
