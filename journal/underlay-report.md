# The report for the underlay's operators

**Problem.** With one dead member of a bond, a verdict named the right link and nothing else: no tunnel address, no interface and no outer source port. Half of the connections
lost everything, and it did not say so.

## Where the outer header travels

| option | result |
|---|---|
| A column of each record | Rejected. It changes the chunk format, and costs every record 2 bytes. |
| Bitmaps in the watermark | Rejected. They would need their own join for the compact mark, and would not survive a restart. |
| A field of the event, also in the evidence | Rejected. Each connection would get its own step groups, in healthy traces too. |
| A field of the event, which the collector moves to a table | Chosen. Recovery and the compact mark's join carry it unchanged. Evidence gets one byte for each packet ID, only for a link on which packets vanished. |

From a trace's 96th event on, a new source port is logged as unknown, so the events stay within the agent's search depth. The Linux programs read the header only for a marked
packet, into memory that a send did not use, so the event is no larger. The member of a bond needed no new observation: the programs already run on the members.

Cost, from a CPU profile of 800 traces of `BenchmarkReferenceTrace/peak` (healthy and link-partial, 5 hops): about 0.2 µs at the agent for each marked packet that leaves, and under
0.05 ms for each trace in the collector's log, its existing interning of events included. Three alternating runs of the whole simulated trace took 17.3 to 18.9 ms without headers
and 17.6 to 19.0 ms with them. A healthy trace stores nothing more.

## When the loss "follows" something

"No port both lost and delivered" is no evidence: one outage across short consecutive connections gives that, and so does random loss with one packet for each port. It also misses
a member that loses 30%. The test asks instead how likely it is that all lost packets have so few keys, times the number of such sets. It uses only the packets between
the first and the last loss, and counts a run with one outcome once for each key.

| version | false patterns | 3 of 4 paths dead, 16 connections, 66 marks | member loses 30%, 32 connections, 200 marks |
|---|---|---|---|
| Share of the lossy keys to the power of the losses, by runs | 9 of 30 samples of 1,500 packets with one busy connection | 20% found | 88% |
| Hypergeometric, by runs and by packets, the larger probability | 6 of 728,000 samples, over 7 kinds of traffic, 4 faults and 3 sizes | 99.8% | 98% |

The first version passed its tests, which had only 200 packets. Runs overrate a sparse connection, because nearly every run of deliveries has one of its packets.

- **Member or port.** A bond hashes the port too. With 6 connections, a dead path further on takes exactly those of one member too often, so the verdict then says "follows the outer
  source port, and only the lost packets left by eth1". The member is named if that alignment is as unlikely as the pattern itself.
- **Size or port.** One connection with large packets and one with small ones fit both. The first wording led with the port, which would have turned an MTU black hole into a search
  for an ECMP path. The size explains the ports and not the reverse, so it leads, and the verdict says that the sample cannot separate them.
- **Sizes** are now compared with the packets that crossed this link, not with those delivered by any branch.

## Real hosts

`reproducers/connectors/bond-member-not-named` (Geneve, a bond, an emulated machine) and `lossy-ecmp-path-not-described` (VXLAN over IPv6) compare the reported ports with those
that the fault's own rule recorded. With random loss, the second reports no pattern. `TestOVN` requires a whole header for its lossy links.

## Not done

The Open vSwitch agent reports no outer header. Loss of only small packets is not called a pattern. Unmarked packets that are proven lost have no header, so the report
has only the paths of the marks. Stand-ins send from one port, so only the size can show as a pattern on them.
