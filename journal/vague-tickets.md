# Vague tickets

In a model-run trial of 0.3.0, a ticket with only a VM or an address was refused, nothing listed a wildcard's lossy flows, and finding the tenants of a host took an export of the whole inventory.

## Any protocol

| option | result |
|---|---|
| One origin for each of TCP, UDP, ICMP and SCTP | Needs no new agent, but misses ESP and GRE silently. It takes 8 origins for two addresses, and an agent has only one follower of replies at a port. Not built. |
| The reserved number 255 as "any" | A tenant can send that protocol, and its exact tuple would become a wildcard. An agent of 0.3.0 would accept it and report `no_traffic`. Not built. |
| One selector `* -> *` without a family | The counters of replies need the VM's single address; at a gateway they would count every tenant. Not built. |
| **The name `any`, and one origin for each address of the NIC** | The addresses share the cap as gateways do. An agent of 0.3.0 cannot parse the name, and refuses. |

The Go agent masks the protocol in the hash of a shape. The eBPF programs already had a mask for it. They get one further test for each shape, only at a port with a sampler.
Requested counters and claims keep one protocol, so later hops need no upgrade. A protocol without a mark then counts as traffic on a link that no mark has found, which already withholds `no_loss` from sparse marks.
A foreign datapath that compares `Selector.Protocol` would match nothing, so the agent refuses unless the datapath states `MatchesAnyProtocol`.

With the destination `*`, `any` omits multicast, broadcast and IPv6 link-local destinations. OVN answers neighbor solicitations itself and floods the rest, which is no loss of the tenant's traffic.

### What a trace of a VM covers

It is what the NIC sends, and the replies. Origins at the gateways were rejected: they see no client inside the cloud, so "everything that reaches the VM" would still be false, and their packets would be a second forward direction.
So the lead of `no_loss` lists what is left out, and its line for the customer asks for the failing connection. A lone public address is traced at the gateways, which also shows denied connections. A lone private address is traced at its NIC, because most of its clients pass no gateway.
A plan has one network and one tenant, so a VM with several NICs is refused with their names.

### The flows that lost packets

A step group has the tuple of one packet. Splitting the groups by tuple would make the evidence of every wildcard grow with its connections. Instead `marked_flows` has a bitmap for at most 20 flows with an undelivered packet, and is absent from a healthy trace.
The verdict intersects them with its loss sites, so older evidence gives the verdict that it gave before. A flow is a service, with any client port, because a connection has often ended when its trace starts; a trace of a service lists connections.
Replies count under the first tuple of their request. So no listed flow has a translated address, and a tenant sees only what its own NIC sent or was sent.

### Results

| run | result |
|---|---|
| `simulate --any-protocol --schedule-count 600` | 2,980 traces, no broken promise; 83.8% of the answerable ones conclusive. The ordinary series must reach 88%. The idle address holds an ID, which costs small caps a miss. |
| OVN under Linux 6.1 and 6.12, default offloads: TCP over IPv6, UDP, and a denied flow | Only the denied flow was listed, the guests lost nothing else, and no solicitation was marked. One packet of the logged denial stayed unproven, as in a trace of that flow alone. Only 40 and 52 forward packets were marked of a cap of 120, which the replies share. |
| The same with the agent of 0.3.0 at the first hop | No mark; `hop_not_armed` after 31 s, with the advice to upgrade |

## The tenants of a switch

The inventory is hashed by VM. A stored index would have to survive the writes of controllers of 0.3.0, which do not know it. So each controller keeps a 16-bit hash of every NIC's switch by bucket, 6 MB for 3 million, and reads again the buckets that have changed.
With 3 million VMs and 170 submissions a second on 4 cores (`BenchmarkFleet/switch-tenants`), the first call took 659 ms, which is the cost of a scan without the index. The next five took 19 to 27 ms.
Through the command line, with a lab on the same 4 cores of a busy machine, the first call after an import took 1.15 s, which misses the aim of 1 s, and the next three 46 to 51 ms. Beside full `peak` it took 1.08 s.

A scan costs 1.4 s of CPU time, of which decompression is half, so no faster parser would suffice. Each controller with over 250,000 NICs now scans in the background, on one processor, once a quarter of the buckets have changed.
That covers a start, an import and accumulated updates. A search during that scan takes over with 8 readers, up from 4. The price is the 1.4 s for each import, about 75 µs for each updated NIC by calculation, and the 6 MB on every controller.

| first `inventory get --switch` at a controller, ms | before | after |
|---|---|---|
| Within 0.1 s of the end of the import | 1,365 | 770 |
| Beside 50 traces a second, at two other controllers | 1,085; 1,311 | 114; 99 |

That is one run each of `peak` with 3 million VMs and 5,600 switches, all on 4 cores.
