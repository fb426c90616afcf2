# A Linux agent misses the reply to a single query

**Found by** a review of the fixes for replies.

**How it showed.** One answered ping is `sample_incomplete`.

**Cause.** The agent does not follow deliveries, so the reply's sampler opens after the reply.

**Fix.** For an idle flow between two single addresses of one network, the collector opens the reversed selector at the destination's NIC in advance. That was rejected before, because such a sampler marks without a request. The evidence therefore omits its packets, and the verdict the origin, unless a marked request was delivered at that port. A first version omitted only the packets, and turned `no_traffic` into `sample_incomplete`.

**Test.** `TestSingleQueryIsConclusiveAtAnAgentThatFollowsNoDeliveries`, and the reproducers `connectors/linux-single-query-reply-missed` and `connectors/linux-single-query-reply-denied`.

**Open.** A translated query, or one that leaves the network, has a tuple that only its delivery shows (`TestFlowsThatAreStillInconclusive`). Left to try: keep the connections of `agent/replies.go` in the kernel.

**Cost.** Packets with the reversed tuple can be marked although the flow is idle.
