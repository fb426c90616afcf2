# A day of drop counts

A ticket that says "it happened at 03:00" had no answer: only earlier traces were kept.

| question | options | choice |
|---|---|---|
| Where the counts stay | In a central store; in the agents | In the agents. 40,600 switches would write every minute for the few that a ticket asks about. A restart loses them, and says so. |
| The way to them | A new service of the collectors; the description that `hoptrace check` requests | The description, with a query. An agent of 0.3.0 already answers that exchange. The controller now stops waiting once one collector has every answer. |
| Wrong clocks | Wall times with an offset; ages | Ages on the agent's monotonic clock, which the controller dates. The price is that a switch's minutes begin at its agent's start, so they are printed to the second. |
| The budget | A dense day for each series, 11.5 KB; one ring for all; a limit for each minute | The last: 512 cells of 16 bytes. The first holds only 1,400 series, and with the second a flood would erase the night. A full minute counts by reason alone. |
| A drop without a port | Leave it out of a VM's view; show its count; a gap | A gap. The underlay's queue drops a VM's packets after the kernel has forgotten the port, so leaving it out is a false zero, and the count is other tenants' too. |
| Ports | A table of all; a log of changes | The log, of 4,096 hashes of 16 bytes. A forgotten change counts as a detachment. |
| A reused port | Compare networks; show only the latest attachment | The latter, from the minute after the detachment. The inventory has no network numbers and no times, and one network can have several tenants. A tenant loses the history of a VM that was restarted; an operator keeps it. |
| A NIC that changes its tenant only in the inventory | A log of transfers in the inventory's head; a time in each entry | The time. Every removed NIC would enter the log, because it can return with another tenant, and each update rewrites the head. The time is a first value of the entry's field 1, which the real one replaces: an unknown field would have reached exports and failed the `expected_nics` of 0.3.0. An import carries it over in the scan that compares the entries, and drops it after two days. A write by a controller of 0.3.0 leaves no time. |
| Drops in user space | Count the upcalls; read the ACLs' logs; a gap | A gap from the moment that the host has Open vSwitch. An upcall is mostly no drop, and the logs are metered. The first version only mentioned this in the manual, and printed "No drop was counted" for a flow that an ACL rejected. |
| The rule on Linux | Trace each packet in nftables; simulate an example on OVN; none | None. The first costs every packet, and the second would give one packet's rule to all with its key. Each series has an example flow, and its trace names the rule. |
| Emptying the kernel's table | Delete idle keys; a generation in the key | The generation, with a grace period before the deletion, so that no increment is lost. An idle table costs three system calls a second. |

The lab's link between a collector and a stand-in discarded descriptions, so `hoptrace check` called every stand-in older than 0.4.0. The first test on a cluster showed that.

## Measurements

On 3 cores of a busy Xeon VM.

| what | result |
|---|---|
| The heap of a history with 600 causes in each of 1,500 minutes | 14.0 MB |
| `CountDrops`, from 1 thread; from 3 threads on one series | 135 ns; 254 ns |
| The report of that whole day | 35 to 38 ms |
| A guest's send that the host's firewall drops, without the kernel's program; with it (medians of 5 alternating runs) | 4.69 µs (4.40 to 4.89); 5.18 µs (4.70 to 5.44) |
| TCP segments that two guests lose to a shaper, or to a firewall, with offloads | Equal to the history's count |
| With the fleet of `peak` and one flow, 21 calls each: the command line; the API; the page | Medians of 38, 29 and 29 ms. The slowest, 470 ms, was from the command line |

Not measured: a query beside the traces of `peak`, and the whole way of a report with a full day.

## Details at 0.4.0

The manual has these in shorter form.

### Drop history (linux.md)

For `hoptrace drops`, a further program at `kfree_skb` counts the unicast IP packets of ports and tunnels, and a buffer as its segments. It stays attached with `--arm-ahead=false`.

| drop | counted as |
|---|---|
| By netfilter, or by a flow of Open vSwitch | `netfilter`, or `unknown`, without the rule. A trace names it |
| Before the kernel has chosen the output port | The sender's, or without a port. On OVN, a packet from a tunnel has the port of its Geneve option |
| Of an encapsulated packet, as in the underlay's queue | Without a port |
| Beyond 2,048 causes and CPUs in a second, or while the kernel skips the program | Not classified |
| By `ovs-vswitchd` or `ovn-controller`: a flow's first packet after 10 s, or an ACL that logs or rejects | Not counted, so every answer of such a host says that its counts are partial |

A counted drop costs about 0.5 µs (`go test ./internal/datapath/linux -run '^$' -bench DropFlood`, on a busy Xeon VM). A host with Open vSwitch has no drop history before Linux 6.6.
