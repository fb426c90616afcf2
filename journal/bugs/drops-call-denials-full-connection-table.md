# The drop history called a rule's drops a full connection table

**Found by** an independent, model-run test of real hosts.

**How it showed.** While the table was full, a rule in a raw chain dropped 414 packets. `hoptrace drops` blamed the table for all.

**Cause.** Both drop packets without a connection, and a count has no rule that would tell them apart.

**Fix.** A count keeps that reason only if the statistics of connection tracking show as many refusals. On a kernel without those, its detail gives both causes.

**Test.** `TestConnectionFailuresAreSummedOverProcessors` and `leads/drops-call-denials-full-connection-table`.

**Cost.** One read of those statistics a second.
