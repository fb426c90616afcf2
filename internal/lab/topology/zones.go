package topology

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// DeadStandbyGroup is the report group of the flows that lose packets on a link to a failover pair with a dead member.
const DeadStandbyGroup = "link-beside-dead-standby"

// locateSwitches gives the fleet's switches with role their zones, racks and failover partners. Consecutive racks, and
// consecutive switches of the other roles, are in different zones.
func (p *Plan) locateSwitches(role scenario.Role) {
	config, ids := p.Scenario.Fleet, p.fleet.switchIDs[role]
	for index, id := range ids {
		member, position := p.switchesByID[id], index
		if role == scenario.Hypervisor && config.RackSize > 0 {
			position = index / config.RackSize
			member.rack = fmt.Sprintf("rack-%d", position+1)
		}
		if config.ZoneCount > 0 {
			member.zone = scenario.NameZone(position % config.ZoneCount)
		}
		if config.HasPairs(role) && index%2 == 1 {
			partner := p.switchesByID[ids[index-1]]
			member.partner, partner.partner, member.failoverGroup = partner, member, partner.failoverGroup
		}
	}
}

// addPartners returns ids and the failover partners of those that have one.
func (p *Plan) addPartners(ids []string) []string {
	extended := slices.Clone(ids)
	for _, id := range ids {
		if member := p.switchesByID[id]; member != nil && member.partner != nil {
			extended = append(extended, member.partner.ID)
		}
	}
	return extended
}

// listZoneLosses returns the power losses of the zone of member that can concern the traces of target.
func (p *Plan) listZoneLosses(member *Switch, target *Flow) []history.ZoneLoss {
	trace := &target.Group.Trace
	endTime := target.Arrival + time.Duration(trace.Count-1)*trace.Interval + trace.Deadline
	return slices.DeleteFunc(slices.Clone(p.Faults.ZoneLosses), func(loss history.ZoneLoss) bool {
		return loss.Zone != member.zone || !loss.Overlaps(ledger.Time(target.Arrival-LeadTime), ledger.Time(endTime))
	})
}

func (p *Plan) isPoweredOff(member *Switch, instant time.Duration) bool {
	return slices.ContainsFunc(p.Faults.ZoneLosses, func(loss history.ZoneLoss) bool {
		return loss.Zone == member.zone && loss.Contains(ledger.Time(instant))
	})
}

// chooseEntryGateway returns the switch at which a flow from outside enters that is meant for id at instant.
func (p *Plan) chooseEntryGateway(id string, instant time.Duration) string {
	if member := p.switchesByID[id]; member.partner != nil && p.isPoweredOff(member, instant) {
		return member.partner.ID
	}
	return id
}

// addFailovers makes the partner of each switch of target take over its tunnel address while its zone has no power. The
// partner gets the switch's routes, and the faults that compiled has for it.
func (p *Plan) addFailovers(compiled *Faults, target *Flow) {
	r, directions := &target.route, []string{scenario.Forward}
	if *target.Group.Traffic.Replies {
		directions = append(directions, scenario.Reply)
	}
	for hopIndex := 1; hopIndex < len(r.hops); hopIndex++ {
		for _, activeID := range r.hops[hopIndex].Switches {
			active := p.switchesByID[activeID]
			if active.partner == nil {
				continue
			}
			for _, loss := range p.listZoneLosses(active, target) {
				for _, direction := range directions {
					p.redirectSenders(compiled, target, hopIndex, direction, active, loss.Span)
				}
			}
		}
	}
	for hopIndex := 1; hopIndex < len(r.hops); hopIndex++ {
		for _, activeID := range r.hops[hopIndex].Switches {
			active := p.switchesByID[activeID]
			if active.partner == nil || len(p.listZoneLosses(active, target)) == 0 {
				continue
			}
			for _, direction := range directions {
				if tables := compiled.copyRoutes(r, hopIndex, direction, active.partner.ID); active.Role == scenario.Gateway {
					ensureExternalPort(tables)
				}
			}
			compiled.copyNetworkFaults(activeID, active.partner.ID)
		}
	}
}

// redirectSenders makes the partner of active receive, during span, what hop hopIndex of target gets for it in direction.
func (p *Plan) redirectSenders(compiled *Faults, target *Flow, hopIndex int, direction string, active *Switch, span history.Span) {
	senderIndex, flowID := hopIndex-1, target.Traffic[0].ID
	if direction == scenario.Reply {
		senderIndex, flowID = hopIndex+1, flowID.Reply()
	}
	if senderIndex == len(target.route.hops) {
		return // Replies from outside enter at the switch that delivered the request.
	}
	if span.Start < ledger.Time(target.Arrival-LeadTime) {
		span.Start = 0
	}
	p.faultCount++
	fault := vswitch.Fault{
		ID: fmt.Sprintf("failover-%d", p.faultCount), Kind: vswitch.FaultTakeover, Probability: 1, OnLink: true,
		Flows: []packet.FlowID{flowID}, NextHop: active.ID, Receiver: active.partner.ID,
	}
	for _, senderID := range target.route.hops[senderIndex].Switches {
		compiled.Network = append(compiled.Network, &history.NetworkFault{Span: span, SwitchID: senderID, Fault: fault})
	}
}

// copyNetworkFaults gives the switch targetID the network faults of sourceID.
func (f *Faults) copyNetworkFaults(sourceID, targetID string) {
	for _, fault := range f.Network {
		if fault.SwitchID == sourceID {
			f.Network = append(f.Network, &history.NetworkFault{Span: fault.Span, SwitchID: targetID, Fault: fault.Fault})
		}
	}
}

// losesBesideDeadStandby reports whether compiled drops forward packets of target on a link to a failover pair of which
// a member has no power at the flow's arrival.
func (p *Plan) losesBesideDeadStandby(compiled *Faults, target *Flow) bool {
	hops := target.route.hops
	for hopIndex := 1; hopIndex < len(hops); hopIndex++ {
		hasDeadMember := slices.ContainsFunc(hops[hopIndex].Switches, func(id string) bool {
			member := p.switchesByID[id]
			return member.partner != nil && (p.isPoweredOff(member, target.Arrival) || p.isPoweredOff(member.partner, target.Arrival))
		})
		if hasDeadMember && slices.ContainsFunc(compiled.Network, func(fault *history.NetworkFault) bool {
			return fault.Fault.Kind == vswitch.FaultDrop && fault.Fault.OnLink && slices.Contains(hops[hopIndex-1].Switches, fault.SwitchID)
		}) {
			return true
		}
	}
	return false
}
