package explain

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxHeadlineSpanCount = 3
	maxTimelineSpanCount = 8
)

// Timeline says when the packets of one direction were lost.
type Timeline struct {
	// Start and End are clock times in UTC.
	Start, End string
	Periods    []Period
	// Losses describe the spans of consecutive periods with loss, the earliest first.
	Losses []Remark
}

// Period is one of the consecutive parts of a Timeline.
type Period struct {
	Start, End time.Time
	// PacketIDs are those that were marked in the period.
	PacketIDs []*pb.Range
	// LossRate is the share of the flow's packets that are missing, or of the marked ones that were lost if those say more.
	// It is 0 if the verdict says that the loss rate is unknown.
	LossRate float64
	// Tone is ToneLoss if marked packets were lost, ToneUnproven if only counts show loss, and ToneMuted without packets.
	Tone Tone
	Text string
}

// timeSpan is a run of timeline periods, widened to whole seconds, with their sums.
type timeSpan struct {
	start, end             time.Time
	markedCount, lostCount uint32
	counts                 *pb.FlowCounts
}

func (w wording) newTimeSpan(period *pb.Period) timeSpan {
	submitTime := w.trace.GetSubmitTime().AsTime()
	start, end := submitTime.Add(period.GetStart().AsDuration()), submitTime.Add(max(period.GetStart().AsDuration(), period.GetEnd().AsDuration()))
	if !end.Equal(start) {
		end = end.Add(time.Second - 1)
	}
	return timeSpan{start: start.Truncate(time.Second), end: end.Truncate(time.Second), counts: &pb.FlowCounts{}}
}

func (s *timeSpan) add(period *pb.TimelinePeriod) {
	for _, packetIDs := range period.GetPacketIds() {
		s.markedCount += packetIDs.GetCount()
	}
	s.lostCount += period.GetLostCount()
	s.counts.EnteredCount += period.GetFlowEnteredCount()
	s.counts.MissingCount += period.GetFlowMissingCount()
}

// FormatClock returns the time of day of instant in UTC.
func FormatClock(instant time.Time) string { return instant.UTC().Format(time.TimeOnly) }

// formatTimes returns "from 02:00:03 to 02:00:05" or "at 02:00:03".
func (s *timeSpan) formatTimes() string {
	if s.start.Equal(s.end) {
		return "at " + FormatClock(s.start)
	}
	return "from " + FormatClock(s.start) + " to " + FormatClock(s.end)
}

func (s *timeSpan) getTone() Tone {
	switch {
	case s.lostCount > 0:
		return ToneLoss
	case s.counts.GetMissingCount() > 0:
		return ToneUnproven
	case s.markedCount == 0 && s.counts.GetEnteredCount() == 0:
		return ToneMuted
	default:
		return ToneNeutral
	}
}

func (s *timeSpan) computeLossRate(result *pb.DirectionResult) float64 {
	if result.GetIsLossRateUnknown() {
		return 0
	}
	if s.isMeasuredByCounts(result.GetFlowCounts().GetCoverage()) {
		return float64(s.counts.GetMissingCount()) / float64(max(s.counts.GetEnteredCount(), s.counts.GetMissingCount()))
	}
	return float64(s.lostCount) / float64(max(1, s.markedCount, s.lostCount))
}

// describe gives the one figure on which computeLossRate rests.
func (s *timeSpan) describe(coverage pb.CountCoverage) string {
	if s.isMeasuredByCounts(coverage) {
		return s.formatTimes() + " UTC: " + describeFlowCounts(s.counts, coverage)
	}
	return fmt.Sprintf("%s UTC: %d of %s lost", s.formatTimes(), s.lostCount, FormatCount(s.markedCount, "marked packet"))
}

func (s *timeSpan) isMeasuredByCounts(coverage pb.CountCoverage) bool {
	return s.counts.GetMissingCount() > 0 && (coverage == pb.CountCoverage_counts_complete || s.lostCount == 0)
}

// formatPeriod returns period in clock time, or "" if it is nil.
func (w wording) formatPeriod(period *pb.Period) string {
	if period == nil {
		return ""
	}
	span := w.newTimeSpan(period)
	return span.formatTimes() + " UTC"
}

// listTimeSpans merges the periods of result that satisfy isIncluded, where they touch. A span sums up every period
// within its times.
func (w wording) listTimeSpans(result *pb.DirectionResult, isIncluded func(*pb.TimelinePeriod) bool) []timeSpan {
	var spans []timeSpan
	for _, period := range result.GetTimeline() {
		if !isIncluded(period) {
			continue
		}
		span := w.newTimeSpan(period.GetPeriod())
		if len(spans) == 0 || span.start.After(spans[len(spans)-1].end) {
			spans = append(spans, span)
		}
		spans[len(spans)-1].end = span.end
	}
	for _, period := range result.GetTimeline() {
		part := w.newTimeSpan(period.GetPeriod())
		if index := slices.IndexFunc(spans, func(span timeSpan) bool { return !part.start.Before(span.start) && !part.end.After(span.end) }); index >= 0 {
			spans[index].add(period)
		}
	}
	return spans
}

// formatLossTimes returns the clock times of the periods that satisfy hasLoss, or "" if there are none.
func (w wording) formatLossTimes(result *pb.DirectionResult, hasLoss func(*pb.TimelinePeriod) bool) string {
	spans := w.listTimeSpans(result, hasLoss)
	if len(spans) > maxHeadlineSpanCount {
		whole := timeSpan{start: spans[0].start, end: spans[len(spans)-1].end}
		return fmt.Sprintf("in %d periods %s UTC", len(spans), whole.formatTimes())
	}
	var texts []string
	for _, span := range spans {
		texts = append(texts, span.formatTimes())
	}
	if len(texts) == 0 {
		return ""
	}
	return joinList(texts) + " UTC"
}

// formatSiteTimes returns when the packets of site were marked, or "".
func (w wording) formatSiteTimes(result *pb.DirectionResult, site *pb.LossSite) string {
	lost := packetset.Set(site.GetPacketIds())
	return w.formatLossTimes(result, func(period *pb.TimelinePeriod) bool {
		return slices.ContainsFunc(period.GetPacketIds(), func(packetIDs *pb.Range) bool {
			first := int(packetIDs.GetFirst())
			for packetID := first; packetID < min(first+int(packetIDs.GetCount()), 8*len(lost)); packetID++ {
				if lost.Contains(packetID) {
					return true
				}
			}
			return false
		})
	})
}

// describeTimeline returns nil if result has no timeline.
func (w wording) describeTimeline(result *pb.DirectionResult) *Timeline {
	if len(result.GetTimeline()) == 0 {
		return nil
	}
	timeline, coverage := &Timeline{}, result.GetFlowCounts().GetCoverage()
	for _, period := range result.GetTimeline() {
		span := w.newTimeSpan(period.GetPeriod())
		span.add(period)
		submitTime := w.trace.GetSubmitTime().AsTime()
		timeline.Periods = append(timeline.Periods, Period{
			Start: submitTime.Add(period.GetPeriod().GetStart().AsDuration()), End: submitTime.Add(period.GetPeriod().GetEnd().AsDuration()),
			PacketIDs: period.GetPacketIds(), LossRate: span.computeLossRate(result), Tone: span.getTone(), Text: span.describe(coverage),
		})
		timeline.Start, timeline.End = FormatClock(timeline.Periods[0].Start), FormatClock(span.end)
	}
	spans := w.listTimeSpans(result, func(period *pb.TimelinePeriod) bool {
		return period.GetLostCount() > 0 || period.GetFlowMissingCount() > 0
	})
	for index, span := range spans {
		if index == maxTimelineSpanCount {
			timeline.Losses = append(timeline.Losses, Remark{Tone: ToneMuted, Text: FormatCount(len(spans)-index, "more period") + " with loss"})
			break
		}
		timeline.Losses = append(timeline.Losses, Remark{Tone: span.getTone(), Text: span.describe(coverage)})
	}
	return timeline
}
