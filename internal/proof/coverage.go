package proof

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MinSampleCount is the number of packets in which a site that takes 10% shows with 99.9% probability.
const MinSampleCount = 66

const (
	// no_loss must not hide a loss that a uniform sample misses with less than minMissProbability.
	minMissProbability = 1e-4
	// Shares of the flow are estimated from times, so they must satisfy a bound that is estimateMargin times as high.
	// That allows for an underestimate of a quarter.
	estimateMargin = 10
	// Counts are complete only if they could hide the loss of under one in uncountedDivisor packets.
	uncountedDivisor = 100
)

// mayBeMissed reports whether sampleCount uniform marks could miss the estimated lossShare of a flow.
func mayBeMissed(lossShare float64, sampleCount int) bool {
	return math.Pow(1-min(1, lossShare), float64(sampleCount)) >= estimateMargin*minMissProbability
}

// Marking pauses while a hop restarts, stalls or arms, and while grants are late. The sample says nothing about those
// times, so either they are too short to hide much, or the counts bound what was lost in them.
var sampleRepresentative = premise[directionQuestion]{"SampleRepresentative", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.IsReleasedFormat() {
		return fact.Result{State: fact.NotRecorded}
	}
	if q.isRepresentative(q.sample) {
		if !q.Evidence.GetProbe() && !mayBeMissed(q.estimateUnwatchedShare(q.sample), q.sample.CountPackets(pb.Fate_delivered)) {
			return q.sample.findMarker().Hop.Fail(nil)
		}
		return fact.Result{}
	}
	if cause := q.findPauseCause(q.sample); cause != nil {
		return fact.Result{State: fact.Fails, SwitchID: cause.SwitchID, Cause: cause}
	}
	hop := q.sample.findMarker().Hop
	return hop.Fail(&fact.Fact{
		Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always,
		Detail: fmt.Sprintf("no packet could be marked for %.0f%% of its period, and the flow counts do not cover that", 100*q.estimatePausedShare(q.sample)),
	})
}}

func (a *Analysis) isRepresentative(sample *Sample) bool {
	return a.Evidence.GetProbe() || a.SumCounts(sample).GetCoverage() == pb.CountCoverage_counts_complete ||
		mayBeMissed(min(a.estimatePausedShare(sample), a.boundLossShare(sample)), sample.CountPackets(pb.Fate_delivered))
}

// Without the first hop's times, a stall further on can hide a pause: the sample seems to begin when the stall ends.
var sampleDated = premise[directionQuestion]{"SampleDated", pb.InconclusiveReason_records_incomplete, func(q *directionQuestion) fact.Result {
	group, start := q.findUndatedStart(q.sample)
	if group == nil || q.IsReleasedFormat() || q.sample.CountPackets(pb.Fate_delivered) == 1 {
		return fact.Result{}
	}
	longest := *q.sample
	if longest.earlierStart = &start; q.isRepresentative(&longest) {
		return fact.Result{}
	}
	hop := q.GetHop(q.Evidence.Origins[group.OriginIndex].GetSwitchId())
	if cause := hop.FindCause(fact.Always, fact.Overflowed, fact.Restarted); cause != nil {
		return hop.Fail(cause)
	}
	return q.ExplainMissingRecord(hop, q.FindMarkInterval(group.Steps).Start, true)
}}

// If competing traces took most marks of a small sample, the counts must exclude each loss that the full sample would
// not have missed.
var thinSampleCounted = premise[directionQuestion]{"ThinSampleCounted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	offeredCount := q.sample.MarkedCount
	for _, origin := range q.sample.Origins {
		offeredCount += int(origin.DisplacedCount)
	}
	fullCount := min(offeredCount, int(q.Evidence.GetPacketCap()))
	if q.sample.IsThinned() && q.sample.CountPackets(pb.Fate_delivered) < min(MinSampleCount, (fullCount+1)/2) &&
		!mayBeMissed(q.boundLossShare(q.sample), fullCount) {
		return q.sample.Origins[0].Hop.Fail(nil)
	}
	return fact.Result{}
}}

// IsThinned reports whether competing traces took marks that the sample did not make up for.
func (s *Sample) IsThinned() bool {
	return !s.IsCapUsed && slices.ContainsFunc(s.Origins, func(origin fact.Sampling) bool {
		return origin.DisplacedCount > 0 && origin.Final.GetState() != pb.SamplerState_sampler_cap_reached
	})
}

// findMarker returns the origin that made most marks of s.
func (s *Sample) findMarker() *fact.Sampling {
	marker := &s.Origins[0]
	for index := range s.Origins {
		if s.Origins[index].Final.GetMarkedCount() > marker.Final.GetMarkedCount() {
			marker = &s.Origins[index]
		}
	}
	return marker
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

// estimatePausedShare returns the share of the flow that passed while no packet of sample could be marked.
func (a *Analysis) estimatePausedShare(sample *Sample) float64 {
	var markingDuration int64
	for index := range sample.Origins {
		// The connections of a wildcard are sampled at the same time, and the origins of one connection in turn.
		if own := a.estimateMarkingDuration(sample, &sample.Origins[index]); a.hasWildcard() && !a.hasMigrated(sample) {
			markingDuration = max(markingDuration, own)
		} else {
			markingDuration += own
		}
	}
	pausedDuration := max(0, a.estimateCoveredDuration(sample)-markingDuration)
	// The flow may have ended in a pause, and the window then ran on without packets.
	busyDuration := min(markingDuration, a.findMarkedInterval(sample).EstimateDuration()+a.getRateInterval())
	return float64(pausedDuration) / float64(max(1, pausedDuration+busyDuration))
}

// estimateUnwatchedShare returns the share of a wildcard's replies whose origin may be unknown, because no delivery of
// their requests was reported.
func (a *Analysis) estimateUnwatchedShare(sample *Sample) float64 {
	if sample.Direction == pb.Direction_forward || !a.hasWildcard() {
		return 0
	}
	unprovenCount := a.Samples[0].CountPackets(pb.Fate_unproven)
	return float64(unprovenCount) / float64(max(1, unprovenCount+a.Samples[0].CountPackets(pb.Fate_delivered)))
}

func (a *Analysis) getRateInterval() int64 {
	return int64(float64(time.Second) / a.Evidence.GetMarksPerSecond())
}

// estimateMarkingDuration returns for how long origin could mark while it made its part of sample. A sampler's window
// runs only then, and the reports of an ended epoch or an unreachable switch may cover only its first marks.
func (a *Analysis) estimateMarkingDuration(sample *Sample, origin *fact.Sampling) (duration int64) {
	period := a.FindSampleInterval(sample)
	meanInterval := max(a.getRateInterval(), origin.WindowUsed/int64(max(1, origin.ReportedMarkCount)))
	for _, epoch := range origin.Hop.Epochs {
		markCount, marked := 0, fact.Always
		for _, group := range sample.Groups {
			if grant := fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First()); group.State == pb.Fate_delivered &&
				a.Evidence.Origins[group.OriginIndex] == origin.Origin && grant.GetEpoch() == epoch.GetEpoch() &&
				(!fact.IsPathSearch(grant) || period.Start.Precedes(a.FindMarkInterval(group.Steps).Start)) {
				markCount, marked = markCount+group.Count, marked.Extend(a.FindMarkInterval(group.Steps))
			}
		}
		own := int64(markCount) * meanInterval
		switch {
		case markCount == 0:
		case epoch.HasEnded() || (sample.Direction == pb.Direction_reply && a.hasChangedReplies()):
			// The mean is that of another epoch, or of a window that ran on after the replies had left their origin.
			own = min(own, max(int64(markCount)*a.getRateInterval(), marked.EstimateDuration()))
		case origin.Final.GetState() == pb.SamplerState_sampler_cap_reached:
			// The wait for the first mark lies before the period.
			own -= meanInterval
		}
		if open := origin.Open.EstimateDuration(); markCount > 0 && len(origin.Hop.Epochs) == 1 && open > 0 && (sample.Direction == pb.Direction_forward || !a.hasChangedReplies()) {
			// The marks outside the period may have come faster, but the window cannot have run for longer than that time.
			own = max(own, origin.WindowUsed-(open-origin.Open.EstimateOverlap([]fact.Interval{period})))
		}
		duration += own
	}
	return duration
}

// listEndHops returns the switches at which the packets of sample entered or were delivered.
func (a *Analysis) listEndHops(sample *Sample) (hops []*fact.Hop) {
	for _, group := range sample.Groups {
		if group.State != pb.Fate_delivered {
			continue
		}
		for _, hop := range []*fact.Hop{a.GetHop(a.Evidence.Origins[group.OriginIndex].GetSwitchId()), a.GetEpoch(group.Steps[len(group.Steps)-1]).Hop} {
			if !slices.Contains(hops, hop) {
				hops = append(hops, hop)
			}
		}
	}
	return hops
}

func (a *Analysis) listEndRestarts(sample *Sample) (restarts []fact.Interval) {
	for _, hop := range a.listEndHops(sample) {
		restarts = append(restarts, a.ListRestartIntervals(hop)...)
	}
	return restarts
}

// findPauseCause returns a stall, a restart in the middle of the path or an outage in the period of sample, or nil.
func (a *Analysis) findPauseCause(sample *Sample) *fact.Fact {
	period, endHops := a.FindSampleInterval(sample), a.listEndHops(sample)
	for _, group := range sample.Groups {
		for _, step := range group.Steps {
			hop := a.GetEpoch(step).Hop
			cause := hop.FindCause(period, fact.Stalled)
			if cause == nil && !slices.Contains(endHops, hop) {
				cause = hop.FindCause(period, fact.Restarted)
			}
			if cause != nil && period.Start.Precedes(cause.Valid.End) {
				return cause
			}
		}
	}
	// Without the reports and records of its origin, a flow that is slower than the rate limit seems to have paused.
	for _, origin := range sample.Origins {
		if slices.Contains(endHops, origin.Hop) {
			if cause := origin.Hop.FindCause(fact.Always, fact.Restarted, fact.Unreachable, fact.Overflowed); cause != nil {
				return cause
			}
		}
	}
	return a.FindOutage(period)
}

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
	var anchoredCount, uncertainCount uint64
	for _, balance := range a.Evidence.GetBalances() {
		if balance.GetDirection() == sample.Direction {
			anchoredCount, uncertainCount = anchoredCount+balance.GetAnchoredCount(), uncertainCount+balance.GetAnchoredUncertainCount()
		}
	}
	if anchoredCount == 0 || a.OmitsConnections(sample) || len(a.listEndRestarts(sample)) > 0 || a.FindSampleInterval(sample).End != a.findMarkedInterval(sample).End {
		return math.Inf(1)
	}
	return max(0, packetCount-float64(anchoredCount)) + float64(uncertainCount)
}

// estimatePacketCount returns how many packets entered in the time that sample covers.
func (a *Analysis) estimatePacketCount(sample *Sample) (packetCount float64) {
	duration := a.estimateCoveredDuration(sample)
	var maxRate float64
	var watched []fact.Interval
	for _, origin := range sample.Origins {
		maxRate, watched = max(maxRate, origin.PacketRate), append(watched, origin.Open)
		if openDuration := origin.Open.EstimateDuration(); len(origin.Hop.Epochs) == 1 && openDuration > 0 {
			// The origins of a wildcard's replies open one by one.
			packetCount += origin.PacketRate * float64(min(duration, openDuration))
		} else {
			packetCount += origin.PacketRate * float64(duration)
		}
	}
	if period := a.FindSampleInterval(sample); sample.Direction == pb.Direction_reply && len(sample.Origins) > 1 {
		// Replies flow on between the end of one origin and the start of the next.
		packetCount += maxRate * float64(max(0, duration-period.EstimateOverlap(watched)))
	}
	return packetCount
}

// estimateCoveredDuration returns the period of sample without the restarts of its first and last hops, which the verdict discloses.
func (a *Analysis) estimateCoveredDuration(sample *Sample) int64 {
	period := a.FindSampleInterval(sample)
	if start := sample.earlierStart; start != nil {
		period = period.Extend(fact.Interval{Start: *start, End: *start})
	}
	return period.EstimateDuration() - period.EstimateOverlap(a.listEndRestarts(sample))
}

// hasWildcard reports whether the flow has several connections. Behind a source NAT, each echo identifier is one.
func (a *Analysis) hasWildcard() bool {
	var echoIdentifier uint32
	for _, origin := range a.Evidence.Origins {
		if own := origin.GetEchoIdentifier(); own != 0 {
			if echoIdentifier != 0 && echoIdentifier != own {
				return true
			}
			echoIdentifier = own
		}
	}
	return HasWildcard(a.Evidence.Origins[0].GetSelector())
}

// hasMigrated reports whether a NIC left its switch during sample. Nothing counts its packets until the new switch marks one.
func (a *Analysis) hasMigrated(sample *Sample) bool {
	return slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() && origin.MatchedCount > 0 })
}

// hasChangedReplies reports whether the replies may have changed their tuple or their first hop, as when the forward
// flow takes another NAT. Nothing watches them from then until after the next marked delivery.
func (a *Analysis) hasChangedReplies() bool {
	forward := &a.Samples[0]
	// Replies to packets from the NIC's earlier switch may still be under way.
	if slices.ContainsFunc(forward.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() }) {
		return true
	}
	type exit struct {
		hop       *fact.Hop
		flowIndex uint32
	}
	exits, entries := map[exit]bool{}, map[uint32]bool{}
	for _, group := range forward.Groups {
		if group.Steps == nil {
			continue
		}
		first, last := group.Steps[0], group.Steps[len(group.Steps)-1]
		if event := a.GetEvent(last); !IsDelivery(event) || event.GetFragmentOffset() != 0 {
			continue
		}
		if last.GetFlowsDiffer() && !a.hasWildcard() {
			return true
		}
		exits[exit{a.GetEpoch(last).Hop, last.GetFlowIndex()}], entries[first.GetFlowIndex()] = true, true
	}
	return len(exits) > 1 && (!a.hasWildcard() || len(exits) > len(entries))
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
	return counts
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
	return !fact.IsCountedLoss(counts.GetMissingCount(), counts.GetEnteredCount()) && lossCount >= fact.MinCountedLoss &&
		lossCount*uncountedDivisor >= counts.GetEnteredCount()
}

// omitsPackets reports whether packets of the period of sample passed no counter that counts includes.
func (a *Analysis) omitsPackets(sample *Sample, counts *pb.FlowCounts) bool {
	period := a.FindSampleInterval(sample)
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

// AddBalance adds balance to counts.
func AddBalance(counts *pb.FlowCounts, balance *pb.CountBalance) {
	if counts.Coverage == pb.CountCoverage_counts_absent {
		counts.Coverage = pb.CountCoverage_counts_complete
	}
	if balance.GetIsPartial() {
		counts.Coverage = pb.CountCoverage_counts_partial
	}
	counts.EnteredCount += balance.GetEnteredCount()
	counts.MissingCount += balance.GetMissingCount()
}
