package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// SampleRestart is a time in which the trace could not observe the flow, and before which a sample claims nothing.
type SampleRestart struct {
	// Reason is hop_restarted, hop_not_armed, transit_bound_exceeded for a pause that late packets caused or, for a migration, nic_not_found.
	Reason   pb.InconclusiveReason
	SwitchID string
	Interval fact.Interval
}

// restartSample leaves out the packets up to the last migration, restart of a first hop or outage of a later agent, or the last packet on a path that was not armed yet, if that
// alone keeps sample from no_loss. They must be provisional, the counts must miss no packet, and the later ones must be a
// sample by themselves. A rerun would get the same answer.
func (a *Analysis) restartSample(sample *Sample) {
	if !a.Applies(fact.RestartsOfEndHops) || a.IsRestored() || sample.Missing.State != fact.Fails || sample.CountPackets(pb.Fate_lost) > 0 ||
		slices.ContainsFunc(a.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
			return balance.GetDirection() == sample.Direction && balance.GetMissingCount() > 0
		}) {
		return
	}
	later := *sample
	if later.Restart = a.findSampleRestart(sample); later.Restart == nil {
		return
	}
	later.Groups = slices.Clone(sample.Groups)
	for index := range later.Groups {
		group := &later.Groups[index]
		if group.State == pb.Fate_discovery || (group.State == pb.Fate_delivered && a.isMarkedAfter(group, later.Restart.Interval.End)) {
			continue
		}
		// A group that spans the restart cannot be divided.
		if group.State == pb.Fate_delivered && slices.ContainsFunc(sample.Groups, func(kept Group) bool {
			return kept.State == pb.Fate_delivered && kept.OriginIndex == group.OriginIndex && kept.PacketIDs.First() < findLastID(group.PacketIDs) &&
				a.isMarkedAfter(&kept, later.Restart.Interval.End)
		}) {
			return
		}
		for packetID := range group.PacketIDs.All() {
			if !fact.FindGrant(a.Evidence.GetGrants(), packetID).GetIsDiscovery() {
				return
			}
		}
		group.State = pb.Fate_discovery
	}
	if later.CountPackets(pb.Fate_delivered) < max(1, CountFinalPackets(sample.MarkedCount)) {
		return
	}
	if a.concludeDirection(&later); later.Missing.State != fact.Fails {
		*sample = later
	}
}

func (a *Analysis) isMarkedAfter(group *Group, instant fact.Time) bool {
	start := a.GetInterval(group.Steps[0]).Start
	return a.GetEvent(group.Steps[0]).GetHopIndex() == 0 && instant.Precedes(start) && !start.Precedes(instant)
}

// findSampleRestart returns the last event that interrupted sample. It returns nil if there is none, or if a packet is
// unproven for another cause.
func (a *Analysis) findSampleRestart(sample *Sample) *SampleRestart {
	restarts := slices.Concat(a.listAgentOutages(sample), a.listMarginPauses(sample))
	for _, origin := range sample.Origins {
		if (sample.Direction == pb.Direction_forward || a.Applies(fact.Handovers)) && origin.LacksPort() && origin.MatchedCount > 0 {
			migration := newMigration(&origin)
			if successor := a.findLateSuccessor(sample, &origin); successor != nil {
				migration.Interval = fact.Interval{Start: successor.Open.Start, End: successor.Open.Start}
			}
			restarts = append(restarts, migration)
		}
		for restart := range origin.Hop.ListFacts(fact.Restarted) {
			if startTime := restart.Epoch.NewTime(restart.Epoch.GetAgentStartTime()); origin.MatchedCount > 0 && !origin.LacksPort() {
				restarts = append(restarts, SampleRestart{pb.InconclusiveReason_hop_restarted, origin.GetSwitchId(), fact.Interval{Start: startTime, End: startTime}})
			}
		}
	}
	for index := range sample.Groups {
		group := &sample.Groups[index]
		if group.State != pb.Fate_unproven {
			continue
		}
		reason := group.Missing.GetReason()
		if group.Missing.Premise == receiverArmed.name && group.Missing.HasCause(fact.ClockUncertain) {
			reason = pb.InconclusiveReason_hop_not_armed
		}
		if group.Missing.State != fact.Fails || !group.IsOnLink() || group.Site.SwitchID != group.Missing.SwitchID ||
			reason != pb.InconclusiveReason_hop_not_armed || !a.isDeliveryUnobservable(sample, group) {
			return nil
		}
		restarts = append(restarts, SampleRestart{reason, group.Site.SwitchID, a.FindMarkInterval(group.Steps)})
	}
	if len(restarts) == 0 {
		return nil
	}
	last := slices.MaxFunc(restarts, func(left, right SampleRestart) int {
		return fact.CompareStarts(fact.Interval{Start: left.Interval.End}, fact.Interval{Start: right.Interval.End})
	})
	// A hop that has logged no later packet may still be losing those that are sent to it.
	if slices.ContainsFunc(restarts, func(restart SampleRestart) bool {
		_, isDated := restart.Interval.End.Estimate()
		return !isDated || (restart.Reason != pb.InconclusiveReason_nic_not_found && !a.hasForwardedAfter(sample, restart.SwitchID, last.Interval.End))
	}) {
		return nil
	}
	return &last
}

// listMarginPauses returns the pauses of sample in which marking waited for packets that turned out to be late.
func (a *Analysis) listMarginPauses(sample *Sample) (restarts []SampleRestart) {
	slowLinks := a.Evidence.GetSlowLinks()
	for _, pause := range a.Evidence.GetMarginPauses() {
		index, origins := int(pause.GetOriginIndex()), a.Evidence.GetOrigins()
		if len(slowLinks) > 0 && index < len(origins) && origins[index].GetDirection() == sample.Direction {
			instant := fact.NewCollectorTime(pause.GetTime())
			restarts = append(restarts, SampleRestart{pb.InconclusiveReason_transit_bound_exceeded, slowLinks[0].GetToSwitchId(), fact.Interval{Start: instant, End: instant}})
		}
	}
	return restarts
}

// listAgentOutages returns the restarts of hops in the middle of the path that only lost their agents. Marking pauses for those.
func (a *Analysis) listAgentOutages(sample *Sample) (restarts []SampleRestart) {
	endHops, traced := a.listEndHops(sample), a.findTracedInterval(sample)
	for index := range a.Epochs {
		hop := a.Epochs[index].Hop
		for restart := range hop.ListFacts(fact.Restarted) {
			startTime := restart.Epoch.NewTime(restart.Epoch.GetAgentStartTime())
			if restart.Epoch == &a.Epochs[index] && !slices.Contains(endHops, hop) && hasForwardedSince(restart.Epoch, traced.Start) &&
				traced.Start.Precedes(startTime) && a.hasForwardedAfter(sample, hop.GetSwitchId(), startTime) {
				restarts = append(restarts, SampleRestart{pb.InconclusiveReason_hop_restarted, hop.GetSwitchId(), fact.Interval{Start: startTime, End: startTime}})
			}
		}
	}
	return restarts
}

// hasForwardedAfter reports whether switchID logged a delivered packet of sample that was marked after instant.
func (a *Analysis) hasForwardedAfter(sample *Sample, switchID string, instant fact.Time) bool {
	return slices.ContainsFunc(sample.Groups, func(group Group) bool { return a.isDeliveredVia(&group, switchID) && a.isMarkedAfter(&group, instant) })
}

func (a *Analysis) isDeliveredVia(group *Group, switchID string) bool {
	return group.State == pb.Fate_delivered && slices.ContainsFunc(group.Steps, func(step *pb.Step) bool { return a.GetEpoch(step).GetSwitchId() == switchID })
}

// isDeliveryUnobservable reports whether no last hop behind the receiver of unproven was armed yet when its packets were
// marked. A mark that an armed last hop did not log may be lost, and absent counts do not exclude that.
func (a *Analysis) isDeliveryUnobservable(sample *Sample, unproven *Group) bool {
	markTime := a.FindMarkInterval(unproven.Steps).End
	return !slices.ContainsFunc(sample.Groups, func(group Group) bool {
		if !a.isDeliveredVia(&group, unproven.Site.SwitchID) {
			return false
		}
		lastHop := a.GetEpoch(group.Steps[len(group.Steps)-1]).Hop
		for unarmed := range lastHop.ListFacts(fact.Unarmed) {
			if len(lastHop.Epochs) == 1 && !unarmed.Valid.End.Precedes(markTime) {
				return false
			}
		}
		return true
	})
}
