package fact

import (
	"fmt"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The counters show loss if at least MinCountedLoss packets are missing, and one in countedLossDivisor or more.
const (
	MinCountedLoss     = 3
	countedLossDivisor = 2000
)

// IsCountedLoss reports whether missingCount of enteredCount packets is enough to withhold no_loss.
func IsCountedLoss(missingCount, enteredCount uint64) bool {
	return missingCount >= MinCountedLoss && missingCount*countedLossDivisor >= enteredCount
}

// CheckNoCountedLoss checks that the flow counters of direction show no loss from the first hops to the last, or, where
// those counts are partial, in any hop or link. Counters that are absent show none.
func (s *Set) CheckNoCountedLoss(direction pb.Direction) Result {
	var enteredCount, missingCount, overdueCount, uncertainCount, unaccountedCount, recentCount uint64
	var awaited, mostUnaccounted, mostMissing *pb.CountBalance
	isPartial := false
	for _, balance := range s.Evidence.GetBalances() {
		if balance.GetDirection() != direction {
			continue
		}
		if unaccountedCount += balance.GetUnaccountedCount(); balance.GetUnaccountedCount() > mostUnaccounted.GetUnaccountedCount() {
			mostUnaccounted = balance
		}
		if balance.GetScope() != pb.CountScope_path_scope {
			if balance.GetMissingCount() > mostMissing.GetMissingCount() {
				mostMissing = balance
			}
			continue
		}
		enteredCount, missingCount = enteredCount+balance.GetEnteredCount(), missingCount+balance.GetMissingCount()
		recentCount += balance.GetRecentCount()
		uncertainCount, isPartial = uncertainCount+balance.GetUncertainCount(), isPartial || balance.GetIsPartial()
		// The verdict discloses the restart of a last hop, whose counter is never read again.
		if balance.GetOverdueCount() > 0 && !s.Epochs[balance.GetToEpochIndex()].HasEnded() {
			overdueCount, awaited = overdueCount+balance.GetOverdueCount(), balance
		}
	}
	pathLostCount := missingCount - min(missingCount, recentCount)
	cause, locatedCount := s.locateCountedLoss(direction)
	if isPartial {
		missingCount = max(missingCount, locatedCount)
	}
	lostCount := max(pathLostCount, min(missingCount, locatedCount))
	unaccountedCount = min(unaccountedCount, uncertainCount)
	switch {
	case IsCountedLoss(lostCount, enteredCount) && missingCount >= overdueCount:
		return Result{State: Fails, SwitchID: cause.SwitchID, Cause: cause}
	case overdueCount > 0 && IsCountedLoss(missingCount+overdueCount, enteredCount):
		return s.Epochs[awaited.GetToEpochIndex()].Hop.await(awaited.GetDueTime())
	case IsCountedLoss(missingCount, enteredCount):
		return Result{State: Fails, Cause: &Fact{Kind: Unaccounted, Valid: Always, Detail: fmt.Sprintf(
			"%d of its flow's packets were lost or late when it ended%s", missingCount, s.describePosition(mostMissing))}}
	case IsCountedLoss(missingCount+unaccountedCount, enteredCount):
		hop := s.Epochs[mostUnaccounted.GetFromEpochIndex()].Hop
		return hop.Fail(&Fact{Kind: Unaccounted, SwitchID: hop.GetSwitchId(), Valid: Always, Detail: fmt.Sprintf(
			"it dropped or rerouted packets that came after the last mark (%d)", mostUnaccounted.GetUnaccountedCount())})
	}
	return Result{}
}

// describePosition returns where balance, which may be nil, misses packets.
func (s *Set) describePosition(balance *pb.CountBalance) string {
	if balance == nil {
		return ""
	}
	fromID, toID := s.Epochs[balance.GetFromEpochIndex()].GetSwitchId(), s.Epochs[balance.GetToEpochIndex()].GetSwitchId()
	if balance.GetScope() == pb.CountScope_hop_scope {
		return ", most at " + toID
	}
	return ", most between " + fromID + " and " + toID
}

// locateCountedLoss returns a fact about the hop or link that lost most packets, and their number. A longer span
// takes its place if that lost more than twice as many.
func (s *Set) locateCountedLoss(direction pb.Direction) (cause *Fact, missingCount uint64) {
	cause = &Fact{Kind: CountedLoss, Valid: Always}
	var largestWeight uint64
	for _, balance := range s.Evidence.GetBalances() {
		lostCount := balance.GetMissingCount() - min(balance.GetMissingCount(), balance.GetRecentCount())
		weight := 2 * lostCount
		if balance.GetScope() == pb.CountScope_span_scope {
			weight = max(1, lostCount) - 1
		}
		if balance.GetDirection() != direction || balance.GetScope() == pb.CountScope_path_scope || weight <= largestWeight {
			continue
		}
		largestWeight, missingCount = weight, lostCount
		cause.SwitchID, cause.PeerID, cause.Detail = s.Epochs[balance.GetToEpochIndex()].GetSwitchId(), "", ""
		if balance.GetScope() != pb.CountScope_hop_scope {
			cause.PeerID = s.Epochs[balance.GetFromEpochIndex()].GetSwitchId()
		}
		if balance.GetScope() == pb.CountScope_span_scope {
			cause.Detail = "the counters between them were interrupted, as by a restart"
		}
	}
	return cause, missingCount
}
