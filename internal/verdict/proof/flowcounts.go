package proof

import (
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Counts are complete only if they could hide the loss of under one in uncountedDivisor packets, and omit at most one
// in omittedDivisor.
const (
	uncountedDivisor = 100
	omittedDivisor   = 50
)

// boundLossShare returns the largest share of its packets that the counts allow the flow to have lost in the period of sample.
func (a *Analysis) boundLossShare(sample *Sample) float64 {
	if a.hasMigrated(sample) || (sample.Direction == pb.Direction_reply && a.hasChangedReplies()) ||
		slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.MatchedCount > 0 && origin.PacketRate == 0 }) {
		return 1
	}
	counts, uncertainCount := a.sumBalances(sample)
	packetCount := a.estimatePacketCount(sample)
	if a.SumCounts(sample).GetCoverage() == pb.CountCoverage_counts_complete {
		return float64(counts.GetMissingCount()+uncertainCount) / float64(max(1, counts.GetEnteredCount()))
	}
	if packetCount == 0 {
		return 1
	}
	// The counts go on until the sampler closes, which may be after the period.
	var laterCount float64
	for _, origin := range sample.Origins {
		laterCount += origin.PacketRate * float64(fact.Interval{Start: a.FindSampleInterval(sample).End, End: origin.Open.End}.EstimateDuration())
	}
	unverifiedCount := max(0, packetCount+laterCount-float64(counts.GetEnteredCount())) + float64(uncertainCount)
	return (min(unverifiedCount, a.countUnverifiedByMarks(sample, packetCount)) + float64(counts.GetMissingCount())) / packetCount
}

// countUnverifiedByMarks returns how many of the packetCount packets in the period of sample may be lost unnoticed by the
// counts between its marks. A late close of the sampler does not raise it. It is +Inf unless they cover the whole period.
func (a *Analysis) countUnverifiedByMarks(sample *Sample, packetCount float64) float64 {
	anchoredCount, uncertainCount := a.sumAnchoredCounts(sample)
	if anchoredCount == 0 || a.OmitsConnections(sample) || len(a.listEndRestarts(sample)) > 0 || a.FindSampleInterval(sample).End != a.findMarkedInterval(sample).End {
		return math.Inf(1)
	}
	return max(0, packetCount-float64(anchoredCount)) + float64(uncertainCount)
}

func (a *Analysis) sumAnchoredCounts(sample *Sample) (anchoredCount, uncertainCount uint64) {
	for _, balance := range a.Evidence.GetBalances() {
		if balance.GetDirection() == sample.Direction {
			anchoredCount, uncertainCount = anchoredCount+balance.GetAnchoredCount(), uncertainCount+balance.GetAnchoredUncertainCount()
		}
	}
	if a.mayHaveOvertakenMarks(uncertainCount) {
		uncertainCount = max(uncertainCount, anchoredCount)
	}
	return anchoredCount, uncertainCount
}

// mayHaveOvertakenMarks reports whether counts with uncertainCount show reordering, and marks exceeded the transit bound.
// Any number of later packets may then have made up for lost ones.
func (a *Analysis) mayHaveOvertakenMarks(uncertainCount uint64) bool {
	return a.Applies(fact.AnyCountedLoss) && uncertainCount > 0 && a.Evidence.GetMaxLinkLatency() > a.Evidence.GetTransitBound()
}

// sumBalances also returns how many more of the entered packets may have been lost.
func (a *Analysis) sumBalances(sample *Sample) (counts *pb.FlowCounts, uncertainCount uint64) {
	counts = &pb.FlowCounts{}
	for _, balance := range a.Evidence.GetBalances() {
		if balance.GetDirection() == sample.Direction && balance.GetScope() == pb.CountScope_path_scope {
			AddBalance(counts, balance)
			uncertainCount += balance.GetUncertainCount() + balance.GetOverdueCount()
		}
	}
	if a.mayHaveOvertakenMarks(uncertainCount) {
		uncertainCount = max(uncertainCount, counts.GetEnteredCount())
	}
	return counts, uncertainCount
}

// SumCounts returns the flow counts of sample from its first hops to its last.
func (a *Analysis) SumCounts(sample *Sample) *pb.FlowCounts {
	counts, uncertainCount := a.sumBalances(sample)
	if counts.Coverage != pb.CountCoverage_counts_complete {
		return counts
	}
	if a.mayHideCountedLoss(sample, counts, uncertainCount) || a.omitsPackets(sample, counts) {
		counts.Coverage = pb.CountCoverage_counts_partial
	}
	// A verdict with a proven loss does not wait for the packets after the last mark, and complete counts may omit only a few.
	if overdueCount := a.sumOverdueCounts(sample); a.Applies(fact.OverdueCounts) && counts.GetCoverage() == pb.CountCoverage_counts_complete &&
		counts.GetMissingCount() > 0 && overdueCount > max(counts.GetEnteredCount()/omittedDivisor, fact.MinCountedLoss-1) {
		counts.MissingCount, counts.LostOrLateCount = counts.GetMissingCount()+overdueCount, counts.GetLostOrLateCount()+overdueCount
	}
	return counts
}

// sumOverdueCounts returns the packets of sample's closed samplers that had not reached a last hop when that was read.
func (a *Analysis) sumOverdueCounts(sample *Sample) (overdueCount uint64) {
	for _, balance := range a.Evidence.GetBalances() {
		if balance.GetDirection() == sample.Direction && balance.GetScope() == pb.CountScope_path_scope {
			overdueCount += min(balance.GetOverdueCount(), balance.GetEnteredCount()-min(balance.GetEnteredCount(), balance.GetAnchoredCount()))
		}
	}
	return overdueCount
}

// mayHideCountedLoss reports whether counts show too few missing packets to withhold no_loss, although there may be enough.
func (a *Analysis) mayHideCountedLoss(sample *Sample, counts *pb.FlowCounts, uncertainCount uint64) bool {
	// A deficit that is put down to overtaking may be short by a packet that overtook the last mark.
	lossCount := counts.GetMissingCount() + uncertainCount + min(1, uncertainCount)
	if slices.ContainsFunc(a.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
		return balance.GetDirection() == sample.Direction && balance.GetMissingCount() > 0
	}) {
		// Packets that are reordered across the first or the last mark may hide a few more.
		lossCount += fact.MinCountedLoss
	}
	return !a.IsCountedLoss(counts.GetMissingCount(), counts.GetEnteredCount()) && lossCount >= fact.MinCountedLoss &&
		lossCount*uncountedDivisor >= counts.GetEnteredCount()
}

// omitsPackets reports whether packets of the period of sample passed no counter that counts includes.
func (a *Analysis) omitsPackets(sample *Sample, counts *pb.FlowCounts) bool {
	period := a.FindSampleInterval(sample)
	if a.Applies(fact.AnyCountedLoss) && a.sumMatches(sample).periodCount > float64(counts.GetEnteredCount()+max(counts.GetEnteredCount()/omittedDivisor, fact.MinCountedLoss-1)) {
		return true
	}
	return a.hasMigrated(sample) || a.OmitsConnections(sample) || (sample.Direction == pb.Direction_reply && a.hasChangedReplies()) ||
		float64(counts.GetEnteredCount()+max(counts.GetEnteredCount(), fact.MinCountedLoss)) < a.estimatePacketCount(sample) ||
		slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.LacksFinalWatermark }) ||
		slices.ContainsFunc(a.listEndRestarts(sample), func(restart fact.Interval) bool { return restart.MayOverlap(period) })
}

// OmitsConnections reports whether connections of sample were never marked, and so have no counters.
func (a *Analysis) OmitsConnections(sample *Sample) bool {
	counts, _ := a.sumBalances(sample)
	// The replies of a connection are watched only from its first marked delivery on.
	return a.hasWildcard() && (sample.Direction == pb.Direction_reply || counts.GetEnteredCount() < sample.MatchedCount-sample.MatchedCount/uncountedDivisor)
}

// AddBalance adds balance to counts, whose missing_count includes its lost_or_late_count until the verdict separates them.
func AddBalance(counts *pb.FlowCounts, balance *pb.CountBalance) {
	if counts.Coverage == pb.CountCoverage_counts_absent {
		counts.Coverage = pb.CountCoverage_counts_complete
	}
	if balance.GetIsPartial() {
		counts.Coverage = pb.CountCoverage_counts_partial
	}
	counts.EnteredCount += balance.GetEnteredCount()
	counts.MissingCount += balance.GetMissingCount()
	counts.LostOrLateCount += min(balance.GetLateCount(), balance.GetRecentCount(), balance.GetMissingCount())
}
