# The agent raised the TTL of packets in a routing loop, which then never ended

- **Found by** an independent, model-run test of real hosts. It came with [whole buffers](../whole-buffers.md), and is in no release.
- **Showed** with `ttl 255`, no trace, and a host that had lost its tunnel address: 10 to 15 s after the guest's last packet, the router forwarded 20,111 packets, and 17,356 with the agent stopped.
- **Cause.** An unmarked packet whose TTL had fallen to that of a mark got its earlier TTL back, whatever its destination.
- **Fix.** A TTL is restored, and an option removed, only if the kernel's current routes do not forward the packet, and its MAC or IP address is the host's. Raising a TTL always needs the IP address,
  and the filter that outlives the agent never raises one. A packet from a peer that the host only passes on gets no compact mark.
- **Test.** `hosts/restored-ttl-makes-loop-endless`, also with `--stopped`: 0 packets. The rule for packets that the host passes on has no test of its own.
- **Cost.** One route lookup for each packet with a mark or its TTL, which was not measured. With a tunnel TTL above 192, a host whose agent is stopped leaves the TTL of marks, which can reorder segments.
  So does a running agent for an address that no interface had at its last refresh, and that is a gap.

## The other writes and drops

| action | what it recognizes |
|---|---|
| Discard of a probe | A mark with a valid checksum and the probe flag. The destination is not checked, as in 0.4.0, so that no probe reaches a guest. |
| Discard of an ICMP error | [The agent's own request](guest-icmp-error-discarded.md) |
| Adding the option, its critical bit, or a TTL | A packet with a slot and that slot's identity |
| Removal of the option | A mark with a valid checksum in a plain packet for this host |
| `skb->mark`, `tc_index` and `priority` | A packet with a slot. On arrival, `tc_index` is cleared if it has the agent's prefix. |
