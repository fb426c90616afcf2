package proof

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// periodTolerance is how far the period of a sample may extend beyond the times that it provably covers.
const periodTolerance = int64(200 * time.Millisecond)

// NarrowToCovered returns interval without the times that uncertain clocks may have put outside it, and whether any is left.
func NarrowToCovered(interval fact.Interval) (covered fact.Interval, isKnown bool) {
	start, hasStart := interval.Start.Estimate()
	end, hasEnd := interval.End.Estimate()
	start, end = max(start, interval.Start.Latest()-periodTolerance), min(max(start, end), interval.End.Earliest()+periodTolerance)
	return fact.Interval{Start: fact.NewCollectorTime(start), End: fact.NewCollectorTime(end)}, hasStart && hasEnd && start <= end+3*periodTolerance
}

// FindMarkInterval returns the times of the first of steps. A collector that takes over has no clock for an epoch that had
// ended. The next known clock then dates them, by whichever of the first and the last packet was delayed less.
func (a *Analysis) FindMarkInterval(steps []*pb.Step) fact.Interval {
	index := slices.IndexFunc(steps, func(step *pb.Step) bool { return a.GetEpoch(step).Clock.IsKnown() })
	interval := a.GetInterval(steps[max(0, index)])
	knownSpan := steps[max(0, index)].GetTimeSpan()
	for later := index - 1; later > 0 && a.Applies(fact.InferredPeriods); later-- {
		// A hop without a related clock still shows for how long it held the packets.
		if from, to := steps[later-1], steps[later]; from.GetEpochIndex() == to.GetEpochIndex() {
			firstDelay, spanGrowth := to.GetFirstTime()-from.GetFirstTime(), to.GetTimeSpan()-from.GetTimeSpan()
			interval.Start, interval.End, knownSpan = interval.Start.Add(-firstDelay), interval.End.Add(-firstDelay-spanGrowth), knownSpan-spanGrowth
		}
	}
	if span := steps[0].GetTimeSpan(); index > 0 && knownSpan >= span {
		interval.End = interval.Start.Add(span)
	} else if index > 0 {
		interval.Start = interval.End.Add(-span)
	}
	return interval
}

// findEarliestLastMark returns the end of FindMarkInterval, unless only a later hop dates steps, and the marks may have been
// made over maxUndatedDuration earlier. Nothing measures the link to that hop, so it then returns their earliest time.
func (a *Analysis) findEarliestLastMark(steps []*pb.Step) fact.Time {
	end, epoch := a.FindMarkInterval(steps).End, a.GetEpoch(steps[0])
	endTime, isKnown := end.Estimate()
	if !a.Applies(fact.InferredPeriods) || epoch.Clock.IsKnown() || !isKnown {
		return end
	}
	earliestTime := a.Evidence.GetSubmitTime()
	if epoch.FirstRecordTime != nil {
		earliestTime += steps[0].GetFirstTime() + steps[0].GetTimeSpan() - epoch.GetFirstRecordTime()
	}
	if earliestTime = max(earliestTime, endTime-a.Evidence.GetTransitBound()-int64(LateArrivalMargin)); endTime-earliestTime <= maxUndatedDuration {
		return end
	}
	return fact.NewCollectorTime(earliestTime)
}

// mayPrecedePeriod reports whether every delivered packet of sample may have been marked before its period.
func (a *Analysis) mayPrecedePeriod(sample *Sample) bool {
	start := a.FindSampleInterval(sample).Start
	return !slices.ContainsFunc(sample.Groups, func(group Group) bool {
		if group.State != pb.Fate_delivered {
			return false
		}
		earliest := a.findEarliestLastMark(group.Steps)
		return earliest == a.FindMarkInterval(group.Steps).End || start.Precedes(earliest)
	})
}

// isImplausible reports whether markTime, of an ended epoch of hop, is unknown or after that epoch's end.
func (a *Analysis) isImplausible(hop *fact.Hop, markTime fact.Time) bool {
	current := hop.FindCurrentEpoch()
	_, isKnown := markTime.Estimate()
	if isKnown && current != nil && current.GetConfirmed() && a.Applies(fact.InferredPeriods) && hop.FindCause(fact.Always, fact.Restarted) == nil {
		// The epoch has expired under the same agent.
		return current.NewTime(current.GetArmedSince()).Precedes(markTime)
	}
	return !isKnown || current == nil || current.NewTime(current.GetAgentStartTime()).Precedes(markTime)
}

// FindSampleInterval returns the time from the first mark of the sample until marking ended. Without a mark, it starts
// when a sampler opened.
func (a *Analysis) FindSampleInterval(sample *Sample) fact.Interval {
	marked, open := a.findMarkedInterval(sample), sample.findOpenInterval()
	if marked == fact.Always {
		if a.Applies(fact.InferredPeriods) && sample.HasNoTraffic && sample.Direction == pb.Direction_forward {
			if common, last := a.findCommonInterval(sample); last != nil {
				return common
			}
		}
		if a.Applies(fact.InferredPeriods) && sample.Direction == pb.Direction_reply {
			// No packet is taken for a reply before the first request.
			if start := a.findRequestInterval(sample).Start; open.Start != fact.Always.Start && open.Start.Precedes(start) && start.Precedes(open.End) {
				open.Start = start
			}
		}
		return open
	}
	hasUsedIDs, isClosed := true, true
	for _, origin := range sample.Origins {
		if origin.MatchedCount > 0 {
			hasUsedIDs = hasUsedIDs && origin.Final.GetState() == pb.SamplerState_sampler_cap_reached
			isClosed = isClosed && origin.Final.GetCloseTime() != 0
		}
	}
	// A sampler may learn long after its last mark that it gets no further ID.
	if !hasUsedIDs && !sample.IsCapUsed {
		marked = marked.Extend(fact.Interval{Start: marked.Start, End: open.End})
	}
	if sample.End != nil && sample.End.Interval.End.Precedes(marked.End) {
		marked.End = sample.End.Interval.End
	}
	// A mark that only a later hop dates may have waited on its way.
	if isClosed && open.End.Precedes(marked.End) {
		if marked.End = open.End; open.End.Precedes(marked.Start) {
			marked.Start = open.End
		}
	}
	if sample.Direction == pb.Direction_reply {
		// Only a marked packet shows that the replies still have the tuple that their origin watches.
		if last := a.findMarkedInterval(sample).Extend(a.findRequestInterval(sample)).End; last.Precedes(marked.End) {
			marked.End = last
		}
		marked, _ = a.narrowToWatched(sample, marked)
	}
	return marked
}

// findMarkedInterval leaves out the packets that searched for the path, unless sample has no others.
func (a *Analysis) findMarkedInterval(sample *Sample) fact.Interval {
	marked, searched := fact.Always, fact.Always
	for _, group := range sample.Groups {
		if group.Steps == nil || group.State == pb.Fate_discovery {
			continue
		}
		interval := a.FindMarkInterval(group.Steps)
		if epoch := a.GetEpoch(group.Steps[0]); !epoch.Clock.IsKnown() && a.isImplausible(epoch.Hop, interval.Start) {
			// The next hop logged the packets long after their marking, or has no clock either.
			interval.Start = fact.NewCollectorTime(a.Evidence.GetSubmitTime())
		}
		if fact.IsPathSearch(fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First())) {
			searched = searched.Extend(interval)
		} else {
			marked = marked.Extend(interval)
		}
	}
	if marked == fact.Always {
		return searched
	}
	return marked
}

// FindLongestInterval is FindSampleInterval from the earliest time at which the sample may have begun.
func (a *Analysis) FindLongestInterval(sample *Sample) fact.Interval {
	period := a.FindSampleInterval(sample)
	if group, start := a.findUndatedStart(sample); group != nil {
		return period.Extend(fact.Interval{Start: start, End: start})
	}
	return period
}

// findUndatedStart returns the first group of an origin if only a later hop dates it, and the earliest time of its marks.
// They may have waited for any time, unless that hop logged them at the pace at which they were marked and no link was slow.
func (a *Analysis) findUndatedStart(sample *Sample) (*Group, fact.Time) {
	for groupIndex := range sample.Groups {
		group := &sample.Groups[groupIndex]
		if group.State != pb.Fate_delivered || slices.ContainsFunc(sample.Groups, func(other Group) bool {
			return other.State == pb.Fate_delivered && other.OriginIndex == group.OriginIndex && other.PacketIDs.First() < group.PacketIDs.First()
		}) {
			continue
		}
		first, index := group.Steps[0], slices.IndexFunc(group.Steps, func(step *pb.Step) bool { return a.GetEpoch(step).Clock.IsKnown() })
		if a.GetEvent(first).GetHopIndex() == 0 && (index == 0 || index > 0 && first.GetTimeSpan() > 0 &&
			group.Steps[index].GetTimeSpan() >= first.GetTimeSpan()/2 && a.Evidence.GetMaxLinkLatency() < a.Evidence.GetTransitBound()/2) {
			continue
		}
		if origin := a.GetSampling(group.OriginIndex); len(origin.Hop.Epochs) == 1 && origin.Open.Start != fact.Always.Start {
			return group, origin.Open.Start
		}
		return group, fact.NewCollectorTime(a.Evidence.GetSubmitTime())
	}
	return nil, fact.Time{}
}

// findRequestInterval returns when forward packets were delivered at the first hops of replies.
func (a *Analysis) findRequestInterval(replies *Sample) fact.Interval {
	delivered := fact.Always
	for _, group := range a.Samples[0].Groups {
		if group.State != pb.Fate_delivered {
			continue
		}
		if last := group.Steps[len(group.Steps)-1]; slices.ContainsFunc(replies.Origins, func(origin fact.Sampling) bool { return origin.Hop == a.GetEpoch(last).Hop }) {
			delivered = delivered.Extend(a.GetInterval(last))
		}
	}
	return delivered
}

// findOpenInterval returns when the samplers that matched packets were open, or all if none did.
func (s *Sample) findOpenInterval() fact.Interval {
	open := fact.Always
	for _, origin := range s.Origins {
		if s.MatchedCount == 0 || origin.MatchedCount > 0 {
			open = open.Extend(origin.Open)
		}
	}
	return open
}

// FindRestartInterval returns the time from the last record of a switch before restart until its first after it. Without
// such records, the submission and the agent's arming stand for them.
func (a *Analysis) FindRestartInterval(restart *fact.Fact) fact.Interval {
	epoch := restart.Epoch
	startTime := epoch.NewTime(epoch.GetAgentStartTime())
	before := fact.Interval{Start: fact.Always.Start, End: fact.NewCollectorTime(a.Evidence.GetSubmitTime())}
	for _, records := range a.Evidence.GetTrails() {
		logged := a.FindMarkInterval(records.GetSteps())
		if !startTime.Precedes(logged.Start) && slices.ContainsFunc(records.GetSteps(), func(step *pb.Step) bool {
			return a.GetEpoch(step).Hop == epoch.Hop && a.GetEpoch(step) != epoch
		}) {
			before = before.Extend(fact.Interval{Start: logged.Start, End: a.findEarliestLastMark(records.GetSteps())})
		}
	}
	interval := fact.Interval{Start: before.End, End: epoch.NewTime(max(epoch.GetAgentStartTime(), epoch.GetArmedSince(), epoch.GetFirstRecordTime()))}
	return interval.Extend(fact.Interval{Start: startTime, End: startTime})
}

// ListRestartIntervals returns the times around the restarts of hop. They may overlap.
func (a *Analysis) ListRestartIntervals(hop *fact.Hop) (intervals []fact.Interval) {
	for restart := range hop.ListFacts(fact.Restarted) {
		intervals = append(intervals, a.FindRestartInterval(restart))
	}
	if intervals == nil {
		return nil
	}
	return append(a.listEarlierRestarts(hop), intervals...)
}

// ListSampleRestarts is ListRestartIntervals for a hop of sample. The restart of a first hop lasts until its sampler has opened again,
// even if it has logged packets of the other direction before.
func (a *Analysis) ListSampleRestarts(sample *Sample, hop *fact.Hop) []fact.Interval {
	intervals := a.ListRestartIntervals(hop)
	if len(intervals) == 0 || !a.Applies(fact.ReopenedSamplers) {
		return intervals
	}
	// The last intervals are those of the facts, in their order.
	restarts := slices.Collect(hop.ListFacts(fact.Restarted))
	for index, restart := range restarts {
		if openTime, isKnown := findReopenTime(sample, restart.Epoch); isKnown {
			interval := &intervals[len(intervals)-len(restarts)+index]
			*interval = interval.Extend(fact.Interval{Start: interval.Start, End: restart.Epoch.NewTime(openTime)})
		}
	}
	return intervals
}

// findReopenTime returns when the first sampler of sample that has marked packets in epoch opened, on the clock of epoch.
func findReopenTime(sample *Sample, epoch *fact.Epoch) (openTime int64, isKnown bool) {
	for _, origin := range sample.Origins {
		for _, report := range origin.Reports {
			if report.Epoch == epoch && report.OpenTime != nil && report.GetMarkedCount() > 0 && (!isKnown || report.GetOpenTime() < openTime) {
				openTime, isKnown = report.GetOpenTime(), true
			}
		}
	}
	return openTime, isKnown
}

// listEarlierRestarts returns the times between the marks of consecutive ended epochs of hop. A collector that was not
// connected to those epochs has no fact about their starts.
func (a *Analysis) listEarlierRestarts(hop *fact.Hop) (gaps []fact.Interval) {
	var spans []fact.Interval
	for _, epoch := range hop.Epochs {
		span := fact.Always
		for _, records := range a.Evidence.GetTrails() {
			if epoch.HasEnded() && slices.ContainsFunc(records.GetSteps(), func(step *pb.Step) bool { return a.GetEpoch(step) == epoch }) {
				span = span.Extend(a.FindMarkInterval(records.GetSteps()))
			}
		}
		if _, isKnown := span.Start.Estimate(); isKnown {
			spans = append(spans, span)
		}
	}
	slices.SortFunc(spans, fact.CompareStarts)
	for index := 1; index < len(spans); index++ {
		gaps = append(gaps, fact.Interval{Start: spans[index-1].End, End: spans[index].Start})
	}
	return gaps
}
