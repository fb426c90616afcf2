# A rejection beside two meters was named as a rate limit

**Found by** an independent, model-run test of [the fix for a log's meter](ovn-log-meter-blamed-as-rate-limit.md).

**How it showed.** With a stateful ACL that logs through a meter and an idle QoS rule, 22 of 24 packets that another ACL rejected had `rate_limit`.

**Cause.** A rejection has no drop event, so the drop of the log's copy was the only one. The simulation for its zone found connection states that pass the rejecting ACL.

**Fix.** An upcall of the packet after a meter's drop shows that the drop was a copy's. The agent forgets it, and explains the upcall.

**Test.** `connectors/ovn-rejection-called-rate-limit`. A QoS rule that does drop packets beside a log's meter still gave `rate_limit` in one run.

**Still open.** Beside both meters, a loss that has neither a drop event nor an upcall, and that the flows do not show, would be taken for the QoS rule's. No such case is known.
