package verdict

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeSample sets what the verdict says about the extent of a sample. The path of result must be set.
func describeSample(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	interval := analysis.FindSampleInterval(sample)
	result.SamplePeriod, result.SampleLimit = newCoveredPeriod(analysis, interval), findSampleLimit(analysis, sample)
	for _, origin := range sample.Origins {
		result.CompetingTraceCount = max(result.CompetingTraceCount, origin.CompetingTraceCount)
	}
	result.FlowCounts = analysis.SumCounts(sample)
	if analysis.OmitsConnections(sample) {
		markCountsPartial(result)
	}
	result.CoversOnlyMarkedConnections = analysis.OmitsUnmarkedConnections(sample)
	isPartialLoss := result.GetLostCount() > 0 && result.GetDeliveredCount() > 0 && !analysis.Evidence.GetProbe()
	result.IsLossRateUnknown = analysis.Applies(fact.QualifiedResults) && isPartialLoss && result.GetFlowCounts().GetCoverage() != pb.CountCoverage_counts_complete
	addInterruptions(analysis, result, sample, analysis.FindLongestInterval(sample))
	addSilentProbeOrigins(analysis, result, sample)
	result.SampleRestart, result.SampleEnd = describeSampleBound(analysis, sample.Restart), describeSampleBound(analysis, sample.End)
	if addTimeline(analysis, result); analysis.Applies(fact.DetailedResults) {
		separateLatePackets(analysis, result)
	}
}

// describeSampleBound returns nil if event is nil.
func describeSampleBound(analysis *proof.Analysis, event *proof.SampleRestart) *pb.Interruption {
	if event == nil {
		return nil
	}
	return &pb.Interruption{Reason: event.Reason, SwitchId: event.SwitchID, Period: newPeriod(analysis, event.Interval)}
}

// separateLatePackets takes the packets that may be late out of each missing_count of result. Unless a mark or a count shows
// a loss, all may be.
func separateLatePackets(analysis *proof.Analysis, result *pb.DirectionResult) {
	showsLoss := result.GetLostCount()+result.GetUnprovenCount() > 0 || slices.ContainsFunc(analysis.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
		return balance.GetDirection() == result.GetDirection() && balance.GetMissingCount() > balance.GetRecentCount()
	})
	for _, counts := range listFlowCounts(result) {
		if showsLoss {
			counts.MissingCount -= counts.GetLostOrLateCount()
		} else if counts.GetMissingCount() > 0 {
			counts.Coverage, counts.MissingCount, counts.LostOrLateCount = pb.CountCoverage_counts_partial, 0, counts.GetMissingCount()
		}
	}
	for _, period := range result.GetTimeline() {
		if !showsLoss {
			period.FlowMissingCount = 0
		}
	}
}

// listFlowCounts returns the counts of the path of result, and of each hop and link that has some.
func listFlowCounts(result *pb.DirectionResult) []*pb.FlowCounts {
	allCounts := []*pb.FlowCounts{result.GetFlowCounts()}
	for _, node := range result.GetNodes() {
		allCounts = append(allCounts, node.GetFlowCounts())
	}
	for _, edge := range result.GetEdges() {
		allCounts = append(allCounts, edge.GetFlowCounts())
	}
	return slices.DeleteFunc(allCounts, func(counts *pb.FlowCounts) bool { return counts == nil })
}

// newPeriod returns interval in whole milliseconds since the submission, or nil if its clocks are unknown.
func newPeriod(analysis *proof.Analysis, interval fact.Interval) *pb.Period {
	start, hasStart := interval.Start.Estimate()
	end, hasEnd := interval.End.Estimate()
	if !hasStart || !hasEnd {
		return nil
	}
	convert := func(collectorTime int64) *durationpb.Duration {
		return durationpb.New(time.Duration(max(0, collectorTime-analysis.Evidence.GetSubmitTime())).Round(time.Millisecond))
	}
	return &pb.Period{Start: convert(start), End: convert(max(start, end))}
}

// newCoveredPeriod is newPeriod without the times that uncertain clocks may have put outside interval. It is nil if none is left.
func newCoveredPeriod(analysis *proof.Analysis, interval fact.Interval) *pb.Period {
	covered, isKnown := proof.NarrowToCovered(interval)
	if !isKnown {
		return nil
	}
	return newPeriod(analysis, covered)
}

func findSampleLimit(analysis *proof.Analysis, sample *proof.Sample) pb.SampleLimit {
	hasState := func(state pb.SamplerState) bool {
		return slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.Final.GetState() == state })
	}
	switch {
	case sample.IsThinned():
		return pb.SampleLimit_limited_by_competition
	case hasState(pb.SamplerState_sampler_window_ended):
		return pb.SampleLimit_limited_by_window
	case hasState(pb.SamplerState_sampler_cap_reached):
		return pb.SampleLimit_limited_by_cap
	case analysis.Evidence.GetEndCause() == pb.EndCause_sample_complete && sample.Direction == pb.Direction_reply:
		// Replies are stopped with the forward sample.
		return findSampleLimit(analysis, &analysis.Samples[0])
	}
	return pb.SampleLimit_limited_by_early_end
}

// addInterruptions lists the restarts that the flow counts do not bridge or that marked packets met, and the stalls of the first hops.
func addInterruptions(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample, sampleInterval fact.Interval) {
	isBridged := result.GetFlowCounts().GetCoverage() == pb.CountCoverage_counts_complete
	var listed, middleRestarts []*fact.Fact
	for _, origin := range sample.Origins {
		listed = slices.Concat(listed, slices.Collect(origin.Hop.ListFacts(fact.Stalled)), slices.Collect(origin.Hop.ListFacts(fact.Restarted)))
	}
	for _, node := range result.GetNodes() {
		hop := analysis.GetHop(node.GetSwitchId())
		if restarts := slices.Collect(hop.ListFacts(fact.Restarted)); node.GetHopIndex() == 0 || node.GetExitPort() != "" {
			listed = append(listed, restarts...)
		} else if !isBridged {
			middleRestarts = append(middleRestarts, restarts...)
		}
	}
	for index := range sample.Groups {
		// The counts omit later fragments, so they do not show that a replaced packet was delivered whole.
		if group := &sample.Groups[index]; analysis.Applies(fact.DetailedResults) && analysis.IsReplaced(group) && group.IsOnLink() && group.Missing.HasCause(fact.Restarted) {
			middleRestarts = slices.AppendSeq(middleRestarts, analysis.GetHop(group.Missing.SwitchID).ListFacts(fact.Restarted))
		}
	}
	listed = append(listed, middleRestarts...)
	for index, cause := range listed {
		reason, intervals := pb.InconclusiveReason_hop_stalled, []fact.Interval{cause.Valid}
		if cause.Kind == fact.Restarted {
			reason, intervals = pb.InconclusiveReason_hop_restarted, analysis.ListSampleRestarts(sample, cause.Epoch.Hop)
		}
		for _, interval := range intervals {
			if slices.Index(listed, cause) < index || !interval.MayOverlap(sampleInterval) {
				continue
			}
			addInterruption(result, &pb.Interruption{Reason: reason, SwitchId: cause.SwitchID, Period: newPeriod(analysis, interval)})
		}
	}
}

// addSilentProbeOrigins lists the gateways that stopped answering while others sent the probes. Their paths went untested.
func addSilentProbeOrigins(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	if !analysis.Applies(fact.QualifiedResults) || !analysis.Evidence.GetProbe() || result.GetDeliveredCount() == 0 {
		return
	}
	for _, origin := range sample.Origins {
		if origin.Hop.GetState() == pb.ArmState_unreachable && origin.Final.GetState() == pb.SamplerState_sampler_open {
			addInterruption(result, &pb.Interruption{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: origin.GetSwitchId()})
		}
	}
}

// addInterruption joins added to one of the same kind that it overlaps, as when a switch restarts twice without a mark between.
func addInterruption(result *pb.DirectionResult, added *pb.Interruption) {
	start, end := added.GetPeriod().GetStart().AsDuration(), added.GetPeriod().GetEnd().AsDuration()
	for _, other := range result.GetInterruptions() {
		otherStart, otherEnd := other.GetPeriod().GetStart().AsDuration(), other.GetPeriod().GetEnd().AsDuration()
		if other.GetReason() == added.GetReason() && other.GetSwitchId() == added.GetSwitchId() && other.Period != nil && added.Period != nil &&
			start <= otherEnd && otherStart <= end {
			other.Period = &pb.Period{Start: durationpb.New(min(start, otherStart)), End: durationpb.New(max(end, otherEnd))}
			return
		}
	}
	result.Interruptions = append(result.Interruptions, added)
}

// markCountsPartial says of every hop and link that its counts omit some connections.
func markCountsPartial(result *pb.DirectionResult) {
	for _, counts := range listFlowCounts(result) {
		if counts != result.GetFlowCounts() {
			counts.Coverage = pb.CountCoverage_counts_partial
		}
	}
}

func addTimeline(analysis *proof.Analysis, result *pb.DirectionResult) {
	var lostIDs packetset.Set
	for _, site := range result.GetLossSites() {
		lostIDs = lostIDs.Union(site.GetPacketIds())
	}
	for _, marked := range analysis.Evidence.GetMarkPeriods() {
		if marked.GetDirection() != result.GetDirection() {
			continue
		}
		interval := fact.Interval{Start: fact.NewCollectorTime(marked.GetInterval().GetStart()), End: fact.NewCollectorTime(marked.GetInterval().GetEnd())}
		period := &pb.TimelinePeriod{
			Period: newPeriod(analysis, interval), PacketIds: marked.GetPacketIds(), FlowEnteredCount: marked.GetEnteredCount(), FlowMissingCount: marked.GetMissingCount(),
		}
		for _, packetIDs := range marked.GetPacketIds() {
			for offset := range packetIDs.GetCount() {
				if lostIDs.Contains(int(packetIDs.GetFirst() + offset)) {
					period.LostCount++
				}
			}
		}
		result.Timeline = append(result.Timeline, period)
	}
}
