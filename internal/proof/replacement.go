package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// CountFinalPackets returns how many of the last of packetCount packets are never provisional.
func CountFinalPackets(packetCount int) int { return min(MinSampleCount, (packetCount+2)/3) }

// replaceProvisionalPackets leaves the unproven packets out of sample if all are provisional, a restart or a late rule
// accounts for each, and enough later packets were delivered to be a sample by themselves. A rerun would get the same answer.
func (a *Analysis) replaceProvisionalPackets(sample *Sample) {
	if sample.CountPackets(pb.Fate_lost) > 0 || sample.CountPackets(pb.Fate_unproven) == 0 {
		return
	}
	var replaced, delivered packetset.Set
	for index := range sample.Groups {
		if group := &sample.Groups[index]; group.State == pb.Fate_delivered {
			delivered = delivered.Union(group.PacketIDs)
		}
	}
	for index := range sample.Groups {
		if group := &sample.Groups[index]; group.State == pb.Fate_unproven {
			if !a.isReplaceable(sample, group, delivered) {
				return
			}
			replaced = replaced.Union(group.PacketIDs)
		}
	}
	if countAbove(delivered, findLastID(replaced)) < CountFinalPackets(sample.MarkedCount) {
		return
	}
	for index := range sample.Groups {
		if group := &sample.Groups[index]; group.State == pb.Fate_unproven {
			group.State = pb.Fate_discovery
		}
	}
}

// isReplaceable reports whether the unproven group is provisional, and nothing suggests that it was lost in a time that
// the verdict would cover.
func (a *Analysis) isReplaceable(sample *Sample, group *Group, delivered packetset.Set) bool {
	for packetID := range group.PacketIDs.All() {
		if !fact.FindGrant(a.Evidence.GetGrants(), packetID).GetIsProvisional() {
			return false
		}
	}
	hop, hasRestarted := a.GetHop(group.Missing.SwitchID), group.Missing.HasCause(fact.Restarted)
	switch {
	case group.Missing.State != fact.Fails:
		return false
	case group.MayBeUnused:
		// A sampler uses its IDs in order, so one below a logged ID was marked and went missing.
		return hasRestarted && a.findLastLoggedID(sample, hop) < group.PacketIDs.First()
	case !group.IsOnLink() || group.Site.SwitchID != hop.GetSwitchId():
		return false
	case group.Missing.Premise == receiverArmed.name && delivered.First() > findLastID(group.PacketIDs):
		// The sample had not begun.
		return true
	case !hasRestarted:
		return false
	case a.hasDelivered(sample, hop):
		// The verdict leaves out the time from the last record before the restart of a last hop.
		return a.findLastLoggedID(sample, hop) < group.PacketIDs.First()
	}
	// A hop in the middle forwarded them without their marks if the counts of the whole path balance.
	counts := a.SumCounts(sample)
	return counts.GetCoverage() == pb.CountCoverage_counts_complete && counts.GetMissingCount() == 0
}

// findLastLoggedID returns the highest ID with a record among those that an ended epoch of hop marked or logged, or -1.
func (a *Analysis) findLastLoggedID(sample *Sample, hop *fact.Hop) int {
	isEnded := func(epoch *fact.Epoch) bool { return epoch.Hop == hop && epoch.HasEnded() }
	lastID := -1
	for index := range sample.Groups {
		group := &sample.Groups[index]
		if group.Steps != nil && (isEnded(a.GetGrantedEpoch(fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First()))) ||
			slices.ContainsFunc(group.Steps, func(step *pb.Step) bool { return isEnded(a.GetEpoch(step)) })) {
			lastID = max(lastID, findLastID(group.PacketIDs))
		}
	}
	return lastID
}

// hasDelivered reports whether hop is a last hop of sample.
func (a *Analysis) hasDelivered(sample *Sample, hop *fact.Hop) bool {
	return slices.ContainsFunc(sample.Groups, func(group Group) bool {
		return group.State == pb.Fate_delivered && a.GetEpoch(group.Steps[len(group.Steps)-1]).Hop == hop
	})
}

func findLastID(packetIDs packetset.Set) int {
	lastID := -1
	for packetID := range packetIDs.All() {
		lastID = packetID
	}
	return lastID
}

func countAbove(packetIDs packetset.Set, minID int) (count int) {
	for packetID := range packetIDs.All() {
		if packetID > minID {
			count++
		}
	}
	return count
}
