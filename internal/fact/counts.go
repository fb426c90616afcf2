package fact

import (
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

// CheckNoCountedLoss checks that the flow counters of the first and last hops of direction show no loss. Counters that
// are absent show none.
func (s *Set) CheckNoCountedLoss(direction pb.Direction) Result {
	var enteredCount, missingCount, overdueCount uint64
	var awaited *pb.CountBalance
	for _, balance := range s.Evidence.GetBalances() {
		if balance.GetDirection() != direction || balance.GetScope() != pb.CountScope_path_scope {
			continue
		}
		enteredCount, missingCount = enteredCount+balance.GetEnteredCount(), missingCount+balance.GetMissingCount()
		// The verdict discloses the restart of a last hop, whose counter is never read again.
		if balance.GetOverdueCount() > 0 && !s.Epochs[balance.GetToEpochIndex()].HasEnded() {
			overdueCount, awaited = overdueCount+balance.GetOverdueCount(), balance
		}
	}
	if IsCountedLoss(missingCount, enteredCount) && missingCount >= overdueCount {
		cause := s.locateCountedLoss(direction, missingCount)
		return Result{State: Fails, SwitchID: cause.SwitchID, Cause: cause}
	}
	if IsCountedLoss(missingCount+overdueCount, enteredCount) {
		return s.Epochs[awaited.GetToEpochIndex()].Hop.await(awaited.GetDueTime())
	}
	return Result{}
}

// locateCountedLoss returns a fact about the hop or link that misses most of missingCount packets. What no balance
// accounts for was lost around a hop that restarted, if there is one.
func (s *Set) locateCountedLoss(direction pb.Direction, missingCount uint64) *Fact {
	cause := &Fact{Kind: CountedLoss, Valid: Always}
	var largestCount uint64
	var firstIndex, lastIndex uint32
	// The neighbours of a restarted hop are compared.
	bridge := Fact{Kind: CountedLoss, Valid: Always}
	for _, balance := range s.Evidence.GetBalances() {
		if balance.GetDirection() != direction || balance.GetScope() == pb.CountScope_path_scope {
			continue
		}
		from, to := s.Epochs[balance.GetFromEpochIndex()].Hop, s.Epochs[balance.GetToEpochIndex()].Hop
		if missingCount -= min(missingCount, balance.GetMissingCount()); balance.GetMissingCount() > largestCount {
			largestCount, cause.SwitchID, cause.PeerID = balance.GetMissingCount(), to.GetSwitchId(), ""
			if balance.GetScope() == pb.CountScope_link_scope {
				cause.PeerID = from.GetSwitchId()
			}
		}
		if from != to && to.FindCause(Always, Restarted) != nil && (bridge.PeerID == "" || balance.GetHopIndex() < firstIndex) {
			bridge.PeerID, bridge.Detail, firstIndex = from.GetSwitchId(), to.GetSwitchId()+" restarted, so the counters of its neighbours were compared", balance.GetHopIndex()
		}
		if from != to && from.FindCause(Always, Restarted) != nil && balance.GetHopIndex() >= lastIndex {
			bridge.SwitchID, lastIndex = to.GetSwitchId(), balance.GetHopIndex()
		}
	}
	if bridge.PeerID != "" && bridge.SwitchID != "" && firstIndex < lastIndex && missingCount > largestCount {
		return &bridge
	}
	return cause
}
