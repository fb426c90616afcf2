# The meter of an ACL's log is named as a rate limit

**Found by** an independent, model-run test of the Linux agent.

**How it showed.** With an OVN ACL that allows a flow and logs it through a meter, packets for an unbound port or a full qdisc had the reason `rate_limit`.

**Cause.** The kernel gives the drops of all meters one reason, and the agent took each for the packet's own. It also counted such a drop as the end of a copy in a qdisc.

**Fix.** The simulation of the flows tells a meter of a copy for ovn-controller from one of the packet. Beside the former, a drop is `rate_limit` only if the packet has a meter too, the flows otherwise forward it, and it reached no qdisc. A meter's drop ends no queued copy.

**Cost.** A packet whose only drop may be that of its log's copy is unproven. So is one whose other drop has no port, as at a port without a carrier.

**Tests.** `connectors/ovn-log-meter-blamed-as-rate-limit` and `TestMeterOfALogDoesNotLimitThePacket`.
