# With `*` as the source, a trace behind a NAT marked other tenants' replies

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** The verdict told one tenant to change another's rule, or said `no_loss` while all its own replies were denied.

**Cause.** The collector took "the source prefix contains the delivered address" for "no NAT", and dropped the port from the replies' selector. `0.0.0.0/0` contains the NAT's address.

**Fix.** An agent that follows deliveries marks only the reversed tuples of marked requests. For other agents a wildcard is kept only if the flow has single addresses and the delivered tuple matches it.

**Test.** `TestFollowerMarksOnlyTheRepliesOfMarkedRequests`, `TestRepliesKeepAWildcardOnlyWithoutTranslation`, and the reproducer with each of its options.

**Cost.** With an agent that does not follow deliveries, a flow with an address prefix gets one origin for each connection, and so is inconclusive beyond 16.
