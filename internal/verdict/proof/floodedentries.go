package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A switch outside the cloud floods the frames for an Ethernet address that it has not learned. Each gateway then marks its own
// copy, and all but one rightly discard theirs.

// FloodedEntryDetail is the detail of packets that a gateway discarded while the flow also entered at another.
const FloodedEntryDetail = "the flow entered at another gateway too, which may have got the same packets"

// onlyEntry is the premise of a gateway's site that no other gateway got the packets which it discarded on their entry.
const onlyEntry PremiseName = "OnlyEntry"

// withholdFloodedEntries makes each lost group of sample unproven whose packets may be such copies.
func (a *Analysis) withholdFloodedEntries(sample *Sample) {
	if !a.Applies(fact.FloodedEntries) || len(sample.Origins) < 2 || a.Evidence.GetProbe() {
		return
	}
	for index := range sample.Groups {
		group := &sample.Groups[index]
		origin := a.Evidence.Origins[group.OriginIndex]
		if group.State != pb.Fate_lost || group.HopIndex != 0 || group.IsOnLink() || origin.GetPort() != agent.ExternalPortName {
			continue
		}
		var result fact.Result
		switch group.Site.Drop.GetReason() {
		case pb.DropReason_other_mac_address, pb.DropReason_forwarding_database:
			result = a.checkOtherGatewaysIdle(sample, group)
		case pb.DropReason_drop_reason_unspecified, pb.DropReason_unknown:
			if !HasWildcard(origin.GetSelector()) && a.passesOtherGateway(sample, group) {
				result = a.failFloodedEntry(origin)
			}
		}
		if result.State != fact.Holds {
			group.State, group.Missing = pb.Fate_unproven, Missing{onlyEntry, result, pb.InconclusiveReason_records_incomplete}
		}
	}
}

// checkOtherGatewaysIdle checks that each other gateway has watched for the flow until the packets of group entered, and matched nothing.
func (a *Analysis) checkOtherGatewaysIdle(sample *Sample, group *Group) (result fact.Result) {
	own, entry := a.Evidence.Origins[group.OriginIndex], a.GetInterval(group.Steps[0])
	for _, other := range sample.Origins {
		if other.GetPort() != agent.ExternalPortName || other.GetSwitchId() == own.GetSwitchId() {
			continue
		}
		if other.MatchedCount > 0 {
			return a.failFloodedEntry(own)
		}
		checked := a.CheckArmed(other.Hop, fact.Interval{Start: entry.End, End: entry.End}, entry.End)
		if checked.State == fact.Holds {
			checked = a.CheckProcessed(checked.Epoch, entry)
		}
		if checked.State == fact.Holds && (!other.HasOpened() || entry.End.Precedes(other.Open.Start)) {
			checked = other.Hop.Fail(nil)
		}
		if result.State == fact.Holds {
			result = checked
		}
	}
	return result
}

// passesOtherGateway reports whether another gateway forwarded or refused packets of the connection of group while those entered.
func (a *Analysis) passesOtherGateway(sample *Sample, group *Group) bool {
	own := a.Evidence.Origins[group.OriginIndex]
	return slices.ContainsFunc(sample.Groups, func(other Group) bool {
		origin := a.Evidence.Origins[other.OriginIndex]
		return origin.GetPort() == agent.ExternalPortName && origin.GetSwitchId() != own.GetSwitchId() && len(other.Steps) > 1 &&
			IsSameEntry(origin, own) && a.GetInterval(other.Steps[0]).MayOverlap(a.GetInterval(group.Steps[0]))
	})
}

func (a *Analysis) failFloodedEntry(origin *pb.Origin) fact.Result {
	hop := a.GetHop(origin.GetSwitchId())
	return hop.Fail(&fact.Fact{Kind: fact.CopiesDiverged, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: FloodedEntryDetail})
}
