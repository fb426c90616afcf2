package proof

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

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
			if report := origin.Reports[0]; report.SamplePauseDuration != nil {
				sampled := fact.Interval{Start: a.findReportMarks(sample, origin, report).Start, End: origin.Open.End}
				if sampled.EstimateDuration() > 0 {
					own = max(own, sampled.EstimateOverlap([]fact.Interval{period})-report.GetSamplePauseDuration())
				}
			}
		}
		duration += own
	}
	return duration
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

// estimateCoveredDuration returns the period of sample without the excluded restarts, which the verdict discloses.
func (a *Analysis) estimateCoveredDuration(sample *Sample) int64 {
	period := a.FindSampleInterval(sample)
	if start := sample.earlierStart; start != nil {
		period = period.Extend(fact.Interval{Start: *start, End: *start})
	}
	return period.EstimateDuration() - period.EstimateOverlap(a.listExcludedRestarts(sample))
}
