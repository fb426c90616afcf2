package proof

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A packet that was marked more than maxPathDelay before the disclosed time of a restart is not put down to it.
const maxPathDelay = int64(250 * time.Millisecond)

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
	if countAbove(delivered, findLastID(replaced)) < max(1, CountFinalPackets(sample.MarkedCount)) {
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
	case group.Missing.State != fact.Fails, group.Missing.Premise == arrivalsAttributed.name:
		// A restart may put the arrival of a packet in doubt that was marked long after it.
		return false
	case group.MayBeUnused:
		// A sampler uses its IDs in order, so one below a logged ID was marked and went missing.
		return hasRestarted && !hasUnexplainedLossSign(hop) && findLastMatch(sample, func(other *Group) bool {
			epoch := a.GetGrantedEpoch(fact.FindGrant(a.Evidence.GetGrants(), other.PacketIDs.First()))
			return epoch.Hop == hop && epoch.HasEnded()
		}) < group.PacketIDs.First()
	case !group.IsOnLink() || group.Site.SwitchID != hop.GetSwitchId():
		return false
	case group.Missing.Premise == receiverArmed.name && delivered.First() > findLastID(group.PacketIDs):
		// The sample had not begun, unless packets without a date make its period start at the submission.
		rest := Sample{Groups: slices.DeleteFunc(slices.Clone(sample.Groups), func(other Group) bool { return other.State != pb.Fate_delivered })}
		return a.GetEpoch(group.Steps[0]).Clock.IsKnown() && !a.findMarkedInterval(&rest).Start.Precedes(a.GetInterval(group.Steps[0]).End)
	case !hasRestarted:
		return false
	case a.isInLastHopRestart(sample, group, hop):
		return true
	}
	// A hop in the middle forwarded them without their marks if the counts of the whole path began earlier, and balance exactly.
	counts, uncertainCount := a.sumBalances(sample)
	// Complete counts may omit a few packets, which may be these.
	if anchoredCount, _ := a.sumAnchoredCounts(sample); a.Applies(fact.RestartsOfEndHops) && anchoredCount == 0 &&
		math.Round(a.sumMatches(sample).periodCount) > float64(counts.GetEnteredCount()) {
		return false
	}
	return a.SumCounts(sample).GetCoverage() == pb.CountCoverage_counts_complete && counts.GetMissingCount()+uncertainCount == 0 &&
		slices.ContainsFunc(sample.Groups, func(other Group) bool {
			firstID := other.PacketIDs.First()
			return other.State == pb.Fate_delivered && firstID < group.PacketIDs.First() && !fact.IsPathSearch(fact.FindGrant(a.Evidence.GetGrants(), firstID))
		})
}

// isInLastHopRestart reports whether group, last sent to receiver, lies between the last record of its last hop before a
// restart and the first delivery after it. The verdict leaves that time out.
func (a *Analysis) isInLastHopRestart(sample *Sample, group *Group, receiver *fact.Hop) bool {
	var lastHops []*fact.Hop
	for _, other := range sample.Groups {
		if other.State == pb.Fate_delivered {
			if hop := a.GetEpoch(other.Steps[len(other.Steps)-1]).Hop; !slices.Contains(lastHops, hop) {
				lastHops = append(lastHops, hop)
			}
		}
	}
	lastHop := receiver
	if len(lastHops) == 1 {
		lastHop = lastHops[0]
	}
	isEnded := func(step *pb.Step) bool {
		epoch := a.GetEpoch(step)
		return epoch.Hop == lastHop && epoch.HasEnded() && a.GetEvent(step).GetHopIndex() > 0
	}
	lastID, markTime := findLastID(group.PacketIDs), a.FindMarkInterval(group.Steps).Start.Add(maxPathDelay)
	return slices.Contains(lastHops, lastHop) && !hasUnexplainedLossSign(lastHop) &&
		slices.ContainsFunc(a.ListRestartIntervals(lastHop), func(restart fact.Interval) bool { return !markTime.Precedes(restart.Start) }) &&
		findLastMatch(sample, func(other *Group) bool { return slices.ContainsFunc(other.Steps, isEnded) }) < group.PacketIDs.First() &&
		!slices.ContainsFunc(sample.Groups, func(other Group) bool {
			return other.State == pb.Fate_delivered && other.PacketIDs.First() < lastID && a.GetEpoch(other.Steps[len(other.Steps)-1]) == lastHop.FindCurrentEpoch()
		})
}

// hasUnexplainedLossSign reports whether hop reported a sign of loss in an epoch that has ended.
func hasUnexplainedLossSign(hop *fact.Hop) bool {
	return slices.ContainsFunc(hop.Epochs, func(epoch *fact.Epoch) bool { return epoch.HasEnded() && epoch.GetHasLossSign() })
}

// IsReplaced reports whether group has left the sample although it is not known to be delivered.
func (a *Analysis) IsReplaced(group *Group) bool {
	return group.State == pb.Fate_discovery && group.Missing.Premise != "" && fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First()).GetIsProvisional()
}

// findLastMatch returns the highest ID of the groups of sample that have records and satisfy isMatch, or -1.
func findLastMatch(sample *Sample, isMatch func(*Group) bool) int {
	lastID := -1
	for index := range sample.Groups {
		if group := &sample.Groups[index]; group.Steps != nil && isMatch(group) {
			lastID = max(lastID, findLastID(group.PacketIDs))
		}
	}
	return lastID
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

// startSampleAtArming leaves out the provisional packets that were delivered past unarmed hops before any other was, unless
// counts cover the pause in which those hops armed.
func (a *Analysis) startSampleAtArming(sample *Sample) {
	firstID := math.MaxInt
	for index := range sample.Groups {
		if group := &sample.Groups[index]; group.State == pb.Fate_delivered && !a.mayHaveMetUnarmedHop(group) {
			firstID = min(firstID, group.PacketIDs.First())
		}
	}
	if counts, _ := a.sumBalances(sample); firstID == math.MaxInt || counts.GetCoverage() == pb.CountCoverage_counts_complete {
		return
	}
	for index := range sample.Groups {
		group := &sample.Groups[index]
		if lastID := findLastID(group.PacketIDs); group.State == pb.Fate_delivered && lastID < firstID &&
			fact.FindGrant(a.Evidence.GetGrants(), lastID).GetIsProvisional() && a.hasPassedUnarmedHop(group) {
			group.State = pb.Fate_discovery
		}
	}
}

// hasPassedUnarmedHop reports whether the packets of the delivered group were sent to a hop before it was armed.
func (a *Analysis) hasPassedUnarmedHop(group *Group) bool {
	deliveryTime := a.GetInterval(group.Steps[len(group.Steps)-1]).End
	return slices.ContainsFunc(group.Steps, func(step *pb.Step) bool {
		if event := a.GetEvent(step); event.GetKind() == pb.EventKind_leave && IsTunnel(event.GetLink()) {
			for unarmed := range a.GetHop(event.GetPeer()).ListFacts(fact.Unarmed) {
				if len(unarmed.Epoch.Hop.Epochs) == 1 && deliveryTime.Precedes(unarmed.Valid.End) {
					return true
				}
			}
		}
		return false
	})
}
