# Which freed buffer is a lost packet

The Linux agent learns of drops at the tracepoint `kfree_skb`. The kernel also passes it the chained segments of a consumed buffer, the original of a packet whose clone a socket got, and flooded or mirrored copies.
Independent, model-run tests of real hosts got healthy hosts named in three ways, and wrong drop histories in seven. Traces and the history now share the tests of `hooks/freedbuffers.go`.

## Chained segments

| option | result |
|---|---|
| Compare the tracepoint's location with `skb_release_data` | Not built. The symbol's address needs `CAP_SYSLOG`, and as far as we know Linux 6.1 gives one location to every freed list, a qdisc's too. |
| Take a buffer whose data begins after its transport header | Not enough alone: a tunnel's driver also drops packets whose outer headers it has removed. |
| **The flag `nohdr`** | Chosen. Receive offload sets it on each segment that it chains, and a clone never has it. For a packet that is no tunnel's, the removed header counts too, which should cover `rx-gro-list` (not tested). |

With it, the history of a lossless stream of 21,436 segments to a TAP port had 0 drops. It had had 2 to 4%.

A second marked segment in one buffer then has no event, which is a gap. So single segments are spaced like buffers, unless the marked one has PSH, after which receive offload appends nothing. Requests and interactive traffic keep their rate of marks.

## Echo replies

`ping_rcv` frees a reply with `NO_SOCKET` whether or not a raw socket got a clone. Ignoring that reason for all echo replies would hide those that a NAT has forgotten. The flag `cloned` separates the two, but a pull from a page clears it, so only a linear buffer without the flag is a drop.
The other replies are unproven. To call them delivered, a verdict would need the host as a destination.

## Copies in the history

A count has no visit, so it cannot know whether another copy arrived.

| option | result |
|---|---|
| Omit a flooded frame's drops | An untrue zero if the destination's own port drops them. |
| Note each packet's port in the ingress program, by the address of its buffer | Not built. It costs every packet, and the allocator reuses the address at once. |
| **Keep the frame's addresses in the key, ask the bridge, and give a gap in doubt** | Chosen. The same lookup finds the sender behind a routed bridge. The addresses are in the key only at bridges and at unlisted interfaces. |

With the bridge as the only witness, the audit's 100 denied pings to a guest that had never sent became a gap. So a drop also counts at a port whose guest has the frame's address. The peer of a veth interface shows that address, and libvirt repeats it in that of a TAP interface (not tested).

The first version gave a down port's gap only to that port, and did not follow veth pairs between bridges. Of 70 generated hosts, it left three switches with an untrue zero (seeds 21, 47 and 52).

A drop beside a down port of a flooding bridge stays without a reason if the inventory lacks the destination (`connectors/down-bystander-erases-drop-reason`). The records are the same whether the address is behind the full queue or behind the down port, so either reason would be wrong in one of the two cases.

## Skipped programs

One kernel skips the program in some interrupts, and counts no miss (linux-agent.md). A qdisc's statistics miss nothing, but they count buffers of every protocol, so they give a gap and no number. With one run of the program in 16 skipped at random, the history had 39 of 40 and 26 of 29 lost segments, and the gap both times.
The first version took its first reading a second after the agent's start, and missed such a run. A drop outside a qdisc has no such statistics.
