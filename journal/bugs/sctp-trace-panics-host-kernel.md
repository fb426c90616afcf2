# A trace panicked the host's kernel

- **Found by** an independent, model-run test of the leads of earlier tests.
- **Showed** on Linux 6.12 with default offloads: a container sent 12,000-byte SCTP messages over VXLAN, and any trace between the same two guests ended in `BUG` in `skb_segment`.
- **Cause.** The underlay's egress program pulled 32 bytes of the IP payload into the buffer's linear part, so that a tracepoint could hash them. The head of a `GSO_BY_FRAGS` buffer has only the 12-byte SCTP header, so the pull took bytes from its first segment.
- **Fix.** No program pulls a packet. The egress program copies the bytes beyond the linear part to a table, which the tracepoints read. A buffer of SCTP also counted as one packet, and so could take a mark; it now counts as its segments.
- **Test.** `leads/sctp-trace-panics-host-kernel`, also with `--other-flow`. `connectors/offloaded-buffers-pass-unchanged` sends buffers of TCP, SCTP, UDP, UFO, lists of segments and a guest's VXLAN, GRE and IPIP through Geneve and VXLAN, on Linux 6.1 and 6.12. It has none of ESP. Both run only in an emulated machine. A warning of the kernel now fails the tests of the Linux and OVN hosts.
- **Cost.** A table of 2 MiB, and a copy of 256 bytes for each traced packet whose headers are in pages.

These are all calls that change a packet:

| helper | where | single packet | TCP buffer | any other buffer |
|---|---|---|---|---|
| `skb_set_tunnel_key`, `skb_set_tunnel_opt` | Geneve egress | If marked | Never | Never |
| `skb_store_bytes`, the C bit | Underlay egress | If it has the option | Never | Never |
| `skb_store_bytes`, the outer TTL | Underlay egress and ingress | If marked | If a segment is marked. The outer header is linear, so the layout stays. | Never |
| `skb_adjust_room`, `skb_store_bytes` | Underlay ingress | If it has a valid option, and linear headers | Never | Never |
