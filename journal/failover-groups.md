# Failover groups, and what a standby must show

## Problem

A link is named only if no standby of its receiver got the packets. The inventory could not say who is a standby, so every router, NAT and
load balancer of a network was one of every other. In `incident`, which has no takeover, one dead router withheld the verdict on every lossy
link of its networks: 89% conclusive. That price had also kept three wrong answers open, because each fix asks more of every standby.

## The declaration

`Switch.failover_group` is optional. The plan has one group for each name, and one for the remaining routers and the remaining gateways, so an
inventory without the field gives the plan of 0.3.0.

- **A group is not limited to the network's lists.** A tunnel address moves for all networks at once, and a partner without the network's tables would
  drop its packets. The controller keeps the members of each name beside the agents' addresses, and makes them hints.
- **Reply counters** used the gateways' group to find other entries of replies. They now have `exit_groups`, which are the groups of 0.3.0.
- **The mask has 32 bits.** Further groups are merged into the first 32. A larger group only adds premises.
- **`hoptrace-lab up` declares nothing,** because any takeover can be injected later.

Rejected: the sender's outer destination does not change in a takeover, and a receiver that attests its address also does so in a split brain.

`incident --scale 0.12` with 60 s of arrivals, on 6 cores: 3 misses in 3,007 answerable traces, two of them at rebooted hosts.

## Fail-closed forms

| wrong answer | rule of format 5 |
|---|---|
| A standby gets only stripped or corrupt marks, and the flow ends, or no collector runs, before it counts | A mark is lost only if each standby's counter was live before it left, and unchanged for the transit bound after. That includes a standby further along the path, and one that cannot count. |
| An address flaps to a silent standby while the old switch overflows | The exception for overflows is gone. Format 4 keeps it, for its stored verdicts. |

The first version lost every link that dies in mid-trace: nothing suspected it before the end of marking, so no standby counted in time. With a failover
group in the plan, a gap in the deliveries is now a sign of loss at once. Standbys are read in each round, or no such trace could end early.

With `simulate --situation address_takeover`, 3,000 schedules from seed 70000000, both forms together take the conclusive share from 85.76% to 85.57%, and with `--full-size`, 300 schedules, from 96.60% to 96.51%.
They were not measured apart, nor with fingerprints. With `--situation any`, 1,500 schedules from seed 70000000, they take `dropped` from 1,519 to 1,509 of 7,786 traces, and add 2 misses.

## An unlisted standby

Take two runs with the same flow from A to B. In the first, the link loses every packet from time t. In the second, it is healthy, and from t the underlay
delivers B's address to a switch C, which discards the packets or sends them out of the cloud. A logs the same sends, B the same silence, and every later hop
nothing. Only C's records differ. The collector learns of a switch from the inventory or from another switch's records, and neither names C.

It would have to ask all switches of the fleet, and a silent one could still be C. So it could name no link while any of 40,600 switches is down. Announcements by
unsubscribed switches have the same gap. Any tracer that names the link in the first run therefore names it in the second, and the inventory's
completeness is an assumption.

## A member that is down

In `zone-loss` every second live router has a dead partner, and 12% of the live traces lose packets on a link to such a pair. They were 24% conclusive, after up to 75 s.

| observation | why it was not chosen |
|---|---|
| The collectors cannot reach the member | It may be cut off from them only, and drop the flow |
| Marks arrive before and after the lost one | So they do if the address flaps; this was the wrong answer of format 4 |
| The receiver attests that it has the address | It does so in a split brain too |
| The inventory says that the member has no power | Nothing checks that, and it lags |
| **The sender's echoes** | Chosen: one switch answers at the address throughout, and the member answers nowhere |

The echoes take the packets' own way from the same sender, so a member that could get the packets would get the echoes. They also show when the dead switch is the one that the sender
names, and its partner has the address. The summary then gives those leaves the partner as their peer, so that the named switch is the armed one.

At first only the stand-ins that call every hook sent echoes, and `zone-loss --scale 0.02` was 96.5% conclusive: most of its hosts carry some flow with offloads. Without those it was 99.95%.
So the Linux and Open vSwitch agents got echoes too. A UDP echo alone would take a host whose agent hangs for dead, which is the very case of an unreachable member that forwards. They therefore ask
the member by ICMP, and the holder by ICMP and then UDP, so that a filter on ICMP gives no period.

Left open: a link that loses every packet of every flow loses the echoes too, which the lab's faults, being for one flow, do not show.

## Format 6: no standby is excused

Independent tests named a healthy link in three ways, each through an exemption.

| exemption | replaced by |
|---|---|
| Only the plan's origins and hints had groups | Collectors get each switch's `failover_group` with its address, and add the group of any switch that packets are sent to. A lookup for each trace was rejected: it adds a round trip through a controller, and a state in which the group is unknown. |
| A member that is another hop of the path was skipped | It must be armed, with complete arrivals. |
| A period of echoes bridged any time without an answer | The period lists those times, and excludes no standby for a packet in them. Ending the period instead would need 4 s of consecutive answers, which a link that loses 20% each way gives 3% of the time; two answers around the packet come 41% of the time. Both figures are computed, not measured. |

The argument above that an unlisted standby cannot be found assumed that nobody asks the underlay. The sender now sends an echo to the address once marks vanish, and a switch that answers
there forms a group with the receiver. The argument still holds for a standby that answers no echo, or has given the address back by then.

Echoes were limited to groups of 4 with the standbys' rings, although they cost nothing until a member is unreachable. They now serve any group.

Left open, and not attempted: groups of over 4 switches still keep no fingerprints before a loss.
