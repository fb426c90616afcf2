# `no_traffic` for `* -> server` while a client of the same network was denied

**Found by** an independent, model-run test of the reports.

**Cause.** With a wide source, an inbound trace marks only at the gateways. The verdict did not say so, and read as if it covered every client.

**Fix.** The forward result has `is_from_outside`. A headline without a loss site then says that only packets from outside were watched, and how to trace a client inside.

**Rejected.** Marking at every NIC of the network would exceed the 64 first hops of a trace in all but the smallest networks.

**Tests.** `TestSummarySaysThatOnlyTheOutsideWasWatched`, and the reproducer.
