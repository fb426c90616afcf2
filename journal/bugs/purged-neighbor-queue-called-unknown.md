# Packets that waited for an absent neighbor were dropped for an "unknown" reason

- **Found by** CI, in one run of `connectors/linux-drop-reasons-missing`.
- **Showed** as "106 of 177 marked packets dropped: kernel reason QUEUE_PURGE (unknown); 71 more: no_neighbor", for an absent IPv6 neighbor.
- **Cause.** When a resolution fails, `neigh_invalidate` reports each queued packet with the entry's lock released. A packet that arrives meanwhile starts a new resolution, and the kernel then purges the rest of the
  queue. It also purges it when an entry is destroyed, or its interface loses its carrier or changes its address. Before Linux 6.6 a purge has no reason at all.
  The same mistake elsewhere: IPv6 gives no reason for the reported packets either, and the agent inferred it from the entry's state 50 ms later. A deleted or resolved entry gave `unknown`.
- **Fix.** The program at `kfree_skb` resolves the caller's name with `bpf_snprintf`, once for each address, and recognizes the functions that free a neighbor's queue. Traces and the drop history share that.
  Rejected: taking each purge of a routed packet for a neighbor's, because IPsec and WireGuard purge such queues too; and `/proc/kallsyms`, which needs `CAP_SYSLOG`.
- **Test.** `TestEachEndOfANeighborsQueueIsNoNeighbor`, of which 5 of 6 cases failed.
- **Cost.** One lookup for each routed packet that is freed without a reason. Three causes still come from a later reading: a stale bridge entry, a missing route to a peer, and a full connection table.
  If the state has changed by then, they give `unknown`, a gap and `netfilter`.
