# A healthy link was named when the owning collector could not reach the standby

**Found by** an independent, model-run check of recorded histories.

**Cause.** `otherReceiversComplete` took a hint that was unreachable, refused or restarted for one that saw nothing. Only a switch on the path could call for a second driver.

**Fix.** The plan lists failover groups: the routers, the gateways, and the switches with the destination address. `checkFailoverGroups` needs each member of the receiver's groups to have
seen nothing, except one that serves another hop of the path. A switch that a premise waits for calls for more drivers. If none reaches it, the verdict is inconclusive and says who may have the address.

**Rejected.** Naming the link when the receiver got packets before and after the missing ones: a takeover can begin and end within a trace.

**Cost.** While one router of a network is unreachable, no link to another of its routers is named, and such a trace waits until that router counts as down. The same holds for gateways.

**Still open.** A standby that is not in the receiver's list, or that gets only damaged marks.

**Tests.** The schedules `standby-is-cut-off-from-one-collector` and `standby-is-cut-off-from-all-collectors`, and the reproducer. The generator again gives a standby faults and slow arming.
