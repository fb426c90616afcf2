# An eBPF program or an action of Open vSwitch changed a marked packet's fate

**Found by** a review of the manual's limits.

**How it showed.** Beside a program that drops packets with one of the agent's bits of `skb->mark`, only the marked packets of a flow were lost.

**Cause.** The agent knew only readers whose text it can list, and only the matches of flows.

**Fix.** Every other eBPF program on an interface, as a filter, an action, with tcx or with netkit, counts as a reader, and so does the `bpf` match of iptables. An [earlier attempt](rule-on-mark-bits-drops-traced-packets.md) at this was undone, because a filter that accepts a packet erases `skb->tc_index`. But a gap costs an answer, and the alternative costs a tenant's packets, so the default now fails closed, and `--mark-safe-interface` restores the answer. Reading the instructions needs `CAP_SYS_ADMIN`, which the agent should not have. The actions of every bridge are listed for a use of `pkt_mark` as a source. Netlink announces changes of nftables, tc, routing rules and xfrm, and each starts a refresh, for at most a fifth of the time.

**Test.** `TestProgramOnTheAgentsMarkBitsDropsNoTracedPacket`, `TestPacketIsFollowedPastAProgramThatIsDeclaredSafe`, `TestAgentNoticesANewReaderWithoutARefreshInterval`, `TestExactMatchReadsTheMarkBitsOnlyBesideAPartialWrite`.

**Cost.** Beside an undeclared program a denial by nftables has no rule, and if that program is a filter that accepts packets, they are gaps, at an egress only after 30 s. Each refresh makes four queries for each interface, and lists up to 5,000 flows of a bridge on average.

**What no detection can close.** The kernel applies a rule before it announces it, and announces no program or legacy table at all. A packet that has its slot at that instant, or gets it before the agent has read the change, meets the rule with the agent's bits. Only a slot outside the packet's metadata would avoid that: each field that a tc program may write and that survives a copy, another tc program may read. A table indexed by the buffer's address loses the packet at each clone, copy and upcall, and nftables could not select it for rule tracing. `TestNewProgramOnTheAgentsMarkBitsDropsNoTracedPacket` is expected to fail.
