# The kernel's cause of a drop

The Linux agent read the kernel's reason for every drop, and reported most as `unknown` or under a general reason. A firewall's drop was "no reason logged", the reverse path
filter advised checking port security, and a bad checksum was "malformed".

| question | options | choice |
|---|---|---|
| Where the cause goes | A second enumeration beside `reason`; more values of `reason` | More values. Incidents, labels and evidence already group by `reason`. `detail` has the rest, and is removed from a redacted trace, because a shaper's rate can be another tenant's. |
| A full connection table | The counter `drop` of `/proc/net/stat/nf_conntrack`; ctnetlink; `nf_conntrack_count` | The count, read twice a second and at the drop. The first needs an option that some kernels lack, and the second loads a module. The packet must have no connection and no verdict of nftables. |
| Reaching the agent meanwhile | Always exempt its port; exempt a repeated SYN once the table has been full | The second. A firewall that accepts only tracked connections would refuse every exempt one, so the first can cut off an agent that was reachable. |
| A frame for another Ethernet address | Always a gap; a drop where nothing else can have received the frame | The second: the interface has no master, and is neither a bridge nor promiscuous. |
| A packet for the host itself | A drop; a drop only if no socket takes it | The second. A socket may be the destination or a proxy, and naming that host would blame a healthy hop. |
| An unknown tunnel source | Trust any arrival's sender; accept the sender's own record for this reason only | The second. The receiver cannot name the hop before it, so that hop must have logged the packet as sent to the receiver. A packet with the compact mark from such an address is still a gap. |
| The rule, on a host that uses the agent's bits of `skb->mark` | Other bits; trace the whole flow; `skb->priority` | The last. Other bits may be overwritten by rules that read none, and tracing the flow delays unmarked packets. A trace message has no priority, so the packet jumps to one empty chain for each bit of its slot, and the trace ID links the later messages. The tables for `skb->mark` are removed meanwhile: they traced every packet in which the host had set those bits. |
| An MTU black hole | Probe the path; compare sizes | The sizes, which the verdict already had. One large lost packet among 200 is chance once in 201, so the wording needs 1 in 1,000. |

A wrong guess: a bridge with no other port was expected to give `NO_TX_TARGET`. In the test both guests had one Ethernet address, so the bridge had learned the destination on the
arrival port, and it frees such a frame without a reason. That is a real fault too, and the agent now looks the entry up.

The lab's silent drop was a rule of the netdev family, which is now reported as `netfilter`. It forwards to a missing interface instead.
