# The agent's first start dropped guests' packets

- **Found by** an independent, model-run test of real hosts.
- **Showed** as 27 lost datagrams in 6 starts, without a trace.
- **Cause.** The probe filter needed a `clsact` qdisc, and the kernel stops an interface's queues while it adds one.
- **Fix.** Without such a qdisc, the filter is a tcx program without a link, which outlives the agent. The agent may not read the names of programs, so an alternative name of the interface has its ID for the next agent. A pinned link was rejected, because the unit cannot write to `/sys/fs/bpf`.
- **Test.** `hosts/agent-start-drops-guest-packets` (0 of 40,051 packets in 6 starts) and `TestAgentsAddNoQdiscAndLeaveOneProbeFilter`.
- **Cost.** After a rollback, an agent of 0.4.0 takes that program for a reader of `skb->mark` until it is removed. Linux before 6.6 has no tcx, and still needs the qdisc.
