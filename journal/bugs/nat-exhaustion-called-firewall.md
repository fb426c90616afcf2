# A NAT without a free port was called a firewall

**Found by** an independent, model-run test of real hosts.

**How it showed.** A host without any filter rule had used up its source ports. The verdict advised finding the firewall rule.

**Cause.** The kernel drops such a packet when it confirms the connection, with the reason of a rule's drop.

**Fix.** The reason is `nat_exhausted` if the packet opened a connection, had its translated source, met no denying rule that the agent could have seen, and `insert_failed` rose. The drop history has no rules, so it still says `netfilter`.

**Test.** `hosts/nat-exhaustion-called-firewall`.

**Cost.** Two reads of the statistics of connection tracking a second.
