package fact

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// MinCountedLoss packets are more than can change places with the first and the last mark unnoticed.
	MinCountedLoss = 3
	// MinOrderedMarkCount marks over which a deficit never falls show that packets keep their order.
	MinOrderedMarkCount = 30
	// Evidence of format 3 shows loss only if one packet in countedLossDivisor is missing.
	countedLossDivisor = 2000
	// maxOverdueWait covers a late reading of the sender and the late-arrival margin.
	maxOverdueWait = int64(7 * time.Second)
)

// IsCountedLoss reports whether missingCount of enteredCount packets is enough to withhold no_loss.
func (s *Set) IsCountedLoss(missingCount, enteredCount uint64) bool {
	return missingCount >= MinCountedLoss && (s.Applies(AnyCountedLoss) || missingCount*countedLossDivisor >= enteredCount)
}

// CountLost returns the packets that balance has missed for so long that they are not just late.
func CountLost(balance *pb.CountBalance) uint64 {
	return balance.GetMissingCount() - min(balance.GetMissingCount(), balance.GetRecentCount())
}

// countSums sums the balances of one direction.
type countSums struct {
	// These are those of the paths. isComplete is set if there is one, and none is partial.
	enteredCount, missingCount, overdueCount, uncertainCount, recentCount, tailCount uint64
	isPartial, isComplete                                                            bool
	// isInterrupted is set if an end of a path has restarted, so that only the hops and links count the packets after the last mark.
	isInterrupted bool
	// showsReordering is set if packets between the first and the last mark of a path are uncertain.
	showsReordering bool
	// These are those of the hops and links.
	unaccountedCount, localOverdueCount uint64
	// awaited is a path with overdue packets. The others are the hops or links with the most of one count.
	awaited, mostUnaccounted, mostMissing, mostOverdue *pb.CountBalance
}

func (s *Set) sumCounts(direction pb.Direction) (sums countSums) {
	for _, balance := range s.Evidence.GetBalances() {
		// The verdict discloses the restart of a hop, whose counter is never read again.
		overdueCount := balance.GetOverdueCount()
		if s.Epochs[balance.GetToEpochIndex()].HasEnded() {
			overdueCount = 0
		}
		switch {
		case balance.GetDirection() != direction:
		case balance.GetScope() == pb.CountScope_path_scope:
			sums.enteredCount, sums.missingCount = sums.enteredCount+balance.GetEnteredCount(), sums.missingCount+balance.GetMissingCount()
			sums.recentCount, sums.uncertainCount = sums.recentCount+balance.GetRecentCount(), sums.uncertainCount+balance.GetUncertainCount()
			sums.tailCount, sums.isPartial = sums.tailCount+balance.GetUnaccountedCount(), sums.isPartial || balance.GetIsPartial()
			sums.isInterrupted = sums.isInterrupted || s.Epochs[balance.GetFromEpochIndex()].HasEnded() || s.Epochs[balance.GetToEpochIndex()].HasEnded()
			sums.showsReordering = sums.showsReordering || balance.GetAnchoredUncertainCount() > 0
			if sums.isComplete = !sums.isPartial; overdueCount > 0 {
				sums.overdueCount, sums.awaited = sums.overdueCount+overdueCount, balance
			}
		default:
			if sums.unaccountedCount += balance.GetUnaccountedCount(); balance.GetUnaccountedCount() > sums.mostUnaccounted.GetUnaccountedCount() {
				sums.mostUnaccounted = balance
			}
			if balance.GetMissingCount() > sums.mostMissing.GetMissingCount() {
				sums.mostMissing = balance
			}
			if sums.localOverdueCount += overdueCount; overdueCount > sums.mostOverdue.GetOverdueCount() {
				sums.mostOverdue = balance
			}
		}
	}
	return sums
}

// CheckNoCountedLoss checks that the flow counters of direction miss no packets, from the first hops to the last or in any
// hop or link. Counters that are absent miss none.
func (s *Set) CheckNoCountedLoss(direction pb.Direction) Result {
	sums := s.sumCounts(direction)
	isLoss := func(count uint64) bool { return s.IsCountedLoss(count, sums.enteredCount) }
	cause, locatedCount := s.locateCountedLoss(direction)
	missingCount, unaccountedCount := sums.missingCount, min(sums.unaccountedCount, sums.uncertainCount)
	// Packets that a hop sends another way are missing there too. Only the path's counts tell them from lost ones.
	if isOnLink := cause.PeerID != ""; (s.Applies(AnyCountedLoss) && isOnLink) || sums.mostMissing.GetCoversAllExits() || (sums.isPartial && (!s.Applies(AnyCountedLoss) || missingCount > 0)) {
		missingCount = max(missingCount, locatedCount)
	}
	if s.Applies(AnyCountedLoss) && (!sums.isComplete || sums.isInterrupted || sums.mostUnaccounted.GetScope() == pb.CountScope_link_scope) {
		unaccountedCount = sums.unaccountedCount
	}
	lostCount := max(sums.missingCount-min(sums.missingCount, sums.recentCount), min(missingCount, locatedCount))
	// One or two packets are no artifact of complete counts if they stay missing, or if many marks show no reordering.
	hasFewMissing := s.Applies(SingleCountedLoss) && sums.isComplete && sums.missingCount > 0 && !isLoss(missingCount+sums.overdueCount) &&
		(lostCount > 0 || (!sums.showsReordering && s.countMarks(direction) >= MinOrderedMarkCount))
	switch {
	case (isLoss(lostCount) && missingCount >= sums.overdueCount) || (hasFewMissing && lostCount > 0):
		return Result{State: Fails, SwitchID: cause.SwitchID, Cause: cause}
	case sums.overdueCount > 0 && isLoss(missingCount+sums.overdueCount):
		return s.awaitReading(sums.awaited)
	case isLoss(missingCount) || hasFewMissing:
		return failUnaccounted(nil, "%d of its flow's packets were lost or late when it ended%s", missingCount, s.describePosition(sums.mostMissing))
	case isLoss(missingCount+unaccountedCount) && sums.mostUnaccounted.GetScope() == pb.CountScope_link_scope:
		return failUnaccounted(nil, "%d of its flow's packets were lost or late, or went to a standby%s",
			missingCount+unaccountedCount, s.describePosition(sums.mostUnaccounted))
	case isLoss(missingCount + unaccountedCount):
		return failUnaccounted(s.Epochs[sums.mostUnaccounted.GetFromEpochIndex()].Hop,
			"it dropped or rerouted packets that came after the last mark (%d)", sums.mostUnaccounted.GetUnaccountedCount())
	case !s.Applies(AnyCountedLoss):
	case isLoss(locatedCount):
		return failUnaccounted(s.GetHop(cause.SwitchID), "it dropped or rerouted unmarked packets (%d)", locatedCount)
	case isLoss(sums.localOverdueCount) && (sums.enteredCount == 0 || sums.isInterrupted || isLoss(sums.tailCount)):
		return s.awaitLocalReading(sums.mostOverdue)
	case isLoss(missingCount + sums.tailCount):
		return failUnaccounted(nil, "%d of its flow's packets were lost or late when it ended, or took another route", missingCount+sums.tailCount)
	case sums.enteredCount == 0 && isLoss(sums.mostMissing.GetMissingCount()):
		return failUnaccounted(nil, "%d of its flow's packets were lost or late when it ended%s", sums.mostMissing.GetMissingCount(), s.describePosition(sums.mostMissing))
	}
	return Result{}
}

func (s *Set) countMarks(direction pb.Direction) (markCount uint32) {
	for _, period := range s.Evidence.GetMarkPeriods() {
		for _, packetIDs := range period.GetPacketIds() {
			if period.GetDirection() == direction {
				markCount += packetIDs.GetCount()
			}
		}
	}
	return markCount
}

func (s *Set) awaitReading(balance *pb.CountBalance) Result {
	return s.Epochs[balance.GetToEpochIndex()].Hop.Await(balance.GetDueTime())
}

// awaitLocalReading is awaitReading for a hop or a link. If the end of marking is unknown, each reading finds new overdue
// packets, so the wait ends maxOverdueWait after the last mark.
func (s *Set) awaitLocalReading(balance *pb.CountBalance) Result {
	missing := failUnaccounted(nil, "%d of its flow's packets were lost or late when it ended%s", balance.GetOverdueCount(), s.describePosition(balance))
	endTime := DistantPast
	for _, period := range s.Evidence.GetMarkPeriods() {
		endTime = max(endTime, period.GetInterval().GetEnd())
	}
	for index := range s.Evidence.GetOrigins() {
		if closeTime, isKnown := s.GetSampling(index).Open.End.Estimate(); isKnown {
			endTime = max(endTime, closeTime)
		}
	}
	if balance.GetDueTime() > endTime+s.Evidence.GetTransitBound()+maxOverdueWait {
		return missing
	}
	result := s.awaitReading(balance)
	result.Cause = cmp.Or(result.Cause, missing.Cause)
	return result
}

// failUnaccounted returns the result for packets that are missing at hop, which may be nil, and need not be lost.
func failUnaccounted(hop *Hop, format string, arguments ...any) Result {
	cause := &Fact{Kind: Unaccounted, Valid: Always, Detail: fmt.Sprintf(format, arguments...)}
	if hop != nil {
		cause.SwitchID = hop.GetSwitchId()
	}
	return Result{State: Fails, SwitchID: cause.SwitchID, Cause: cause}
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
		lostCount := CountLost(balance)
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
