# A denied flow got `no_loss` after its VM had left a stale port behind

**Found by** a review of how traces follow migrations.

**How it showed.** The VM migrated 3 s into the trace, and its new host denied every packet. The old host kept the port, and the verdict was `no_loss`.

**Cause.** The collector asked the inventory only when the port was removed or its switch was unreachable. A stale port looks like an idle flow.

**Fix.** The NIC of an idle origin is looked up every 3 s. If the inventory names another switch and the origin has matched nothing for 1 s, the trace follows, and stops the old sampler once the new one [has matched a packet](early-inventory-move-hides-denial.md).

**Test.** The reproducer.

**Cost.** One lookup every 3 s for each idle trace.
