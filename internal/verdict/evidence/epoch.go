package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Bounds on what one epoch keeps. Discarding any of these can delay a proof but never makes one.
const (
	maxClockSampleCount      = 3
	maxWaitingWatermarkCount = 16
)

// Epoch is what one hop has reported in one epoch.
type Epoch struct {
	facts *pb.EpochEvidence
	index uint16
	clock fact.Clock
	// watermarkBounds is the result of WatermarkBounds, if hasWatermarkBounds is set.
	watermarkBounds    timeRange
	hasWatermarkBounds bool
	// held has the records that arrived and have a packet ID. accounted also has the unjoined visits and the declared gaps.
	held, accounted sequenceSet
	// waitingWatermarks lack some of their records. They are ordered by time.
	waitingWatermarks []*pb.Watermark
	// recentWatermarks may precede a gap that has not arrived yet.
	recentWatermarks []watermarkPosition
	// requestedReadings are those of the counters that the collector asked for, oldest first.
	requestedReadings []requestedReading
	// hopSnapshots are ordered by time.
	hopSnapshots []hopSnapshot
	// hasFingerprints and hasPredecessor are those of the latest status.
	hasFingerprints, hasPredecessor bool
	queries                         queryState
	claims                          claimState
	visits                          epochVisits
	// end is set once a later agent has said how the epoch ended.
	end *pb.EndedEpoch
	// lastLeaveTime is the time of the latest leave to a tunnel, and lastMarkTime of the latest arrive from a port.
	lastLeaveTime, lastMarkTime int64
}

// ID returns the agent's number for the epoch.
func (e *Epoch) ID() uint64 { return e.facts.GetEpoch() }

// Watermark returns the latest watermark that has passed, or nil. e may be nil.
func (e *Epoch) Watermark() *pb.Watermark {
	if e == nil {
		return nil
	}
	return e.facts.GetWatermark()
}

// WatermarkBounds returns the earliest and the latest time, on the collector's clock, of the watermark that has
// passed. Both are fact.DistantPast if there is none, or it is stale. e may be nil.
func (e *Epoch) WatermarkBounds() (earliest, latest time.Duration) {
	if e == nil || !e.hasWatermarkBounds || e.HasStaleWatermark() {
		return time.Duration(fact.DistantPast), time.Duration(fact.DistantPast)
	}
	return time.Duration(e.watermarkBounds.start), time.Duration(e.watermarkBounds.end)
}

// updateWatermarkBounds must follow each change of the watermark or the clock.
func (e *Epoch) updateWatermarkBounds() {
	e.hasWatermarkBounds = e.Watermark() != nil && e.clock.IsKnown()
	e.watermarkBounds = timeRange{e.clock.Earliest(e.Watermark().GetTime()), e.clock.Latest(e.Watermark().GetTime())}
}

// FindFirstMissing returns the lowest sequence number that is neither held nor in a gap, and whether the hop is
// known to have sent it.
func (e *Epoch) FindFirstMissing() (sequence uint32, wasSent bool) {
	sequence = e.accounted.countPrefix()
	return sequence, len(e.waitingWatermarks) > 0 || (len(e.accounted) > 0 && e.accounted[len(e.accounted)-1].end > sequence)
}

// checkCompleteness notes whether the epoch has ended and exactly the records that it made are held.
func (e *Epoch) checkCompleteness() {
	count := e.end.GetRecordCount()
	e.facts.IsComplete = e.end.GetIsComplete() && len(e.facts.GetGaps()) == 0 && e.accounted.countPrefix() == count && len(e.accounted) == int(min(count, 1))
}

// MeasureClockUncertainty returns the width of the narrowest clock sample.
func (e *Epoch) MeasureClockUncertainty() time.Duration {
	width := fact.DistantFuture
	for _, sample := range e.facts.GetClockSamples() {
		width = min(width, computeWidth(sample))
	}
	return time.Duration(width)
}

// addClockSample keeps the first sample, which is closest to the arming, the newest, and the narrowest of the others.
func (e *Epoch) addClockSample(sample *pb.ClockSample) {
	samples := slices.Concat(e.facts.GetClockSamples(), []*pb.ClockSample{sample})
	if len(samples) > maxClockSampleCount {
		widest := slices.MaxFunc(samples[1:len(samples)-1], func(left, right *pb.ClockSample) int {
			return cmp.Compare(computeWidth(left), computeWidth(right))
		})
		samples = slices.DeleteFunc(samples, func(other *pb.ClockSample) bool { return other == widest })
	}
	clock := fact.NewClock(samples, ClockErrorPPM)
	if len(e.facts.GetClockSamples()) > 0 && !e.clock.IsKnown() {
		// The samples that contradict one another stay as evidence.
		return
	}
	e.facts.ClockSamples, e.clock = samples, clock
	e.updateWatermarkBounds()
}

func computeWidth(sample *pb.ClockSample) int64 {
	return (sample.GetResponseTime() - sample.GetRequestTime()) - (sample.GetReplyTime() - sample.GetReceiveTime())
}

func (e *Epoch) noteRecordTime(recordTime int64) {
	if e.facts.FirstRecordTime == nil || recordTime < e.facts.GetFirstRecordTime() {
		e.facts.FirstRecordTime = new(recordTime)
	}
}

func (e *Epoch) addGap(declared *pb.Gap) {
	e.accounted = e.accounted.add(span{declared.GetFirstSequence(), declared.GetFirstSequence() + declared.GetRecordCount()})
	e.noteRecordTime(declared.GetFirstTime())
	index := slices.IndexFunc(e.facts.Gaps, func(gap *pb.Gap) bool { return gap.GetFirstSequence() == declared.GetFirstSequence() })
	if index < 0 {
		index = len(e.facts.Gaps)
		e.facts.Gaps = append(e.facts.Gaps, &pb.Gap{FirstSequence: declared.GetFirstSequence(), FirstTime: declared.GetFirstTime()})
		for _, earlier := range e.recentWatermarks {
			earlier.applyTo(e.facts.Gaps[index])
		}
	}
	if gap := e.facts.Gaps[index]; declared.GetRecordCount() > gap.GetRecordCount() {
		gap.RecordCount, gap.LastTime, gap.LacksOnlyOutcomes = declared.GetRecordCount(), declared.GetLastTime(), declared.GetLacksOnlyOutcomes()
		gap.IsUnobserved = declared.GetIsUnobserved()
	}
	if declared.GetHasReplayedRecords() {
		e.facts.Gaps[index].HasReplayedRecords, e.facts.Gaps[index].PrecedingWatermarkTime = true, nil
	}
}

// mayLackArrivals reports whether a gap of e may hide an arrive.
func (e *Epoch) mayLackArrivals() bool {
	return slices.ContainsFunc(e.facts.GetGaps(), func(gap *pb.Gap) bool { return !gap.GetLacksOnlyOutcomes() })
}

// watermarkPosition is the time and the record count of a watermark.
type watermarkPosition struct {
	time        int64
	recordCount uint32
}

// applyTo notes in gap that it does not concern the packets that the watermark covers, if that is so.
func (w watermarkPosition) applyTo(gap *pb.Gap) {
	precedesGap := w.recordCount <= gap.GetFirstSequence() && !gap.GetHasReplayedRecords()
	if precedesGap && (gap.PrecedingWatermarkTime == nil || w.time > gap.GetPrecedingWatermarkTime()) {
		gap.PrecedingWatermarkTime = new(w.time)
	}
}

func (e *Epoch) addWatermark(received *pb.Watermark) {
	e.claims.keys.isRequired = e.claims.keys.isRequired || received.GetRequiresKeys()
	position := watermarkPosition{received.GetTime(), received.GetRecordCount()}
	for _, gap := range e.facts.GetGaps() {
		position.applyTo(gap)
	}
	e.recentWatermarks = append(e.recentWatermarks[max(0, len(e.recentWatermarks)-maxWaitingWatermarkCount):], position)
	index, _ := slices.BinarySearchFunc(e.waitingWatermarks, received.GetTime(), func(waiting *pb.Watermark, target int64) int {
		return cmp.Compare(waiting.GetTime(), target+1)
	})
	e.waitingWatermarks = slices.Insert(e.waitingWatermarks, index, received)
	if len(e.waitingWatermarks) > maxWaitingWatermarkCount {
		e.waitingWatermarks = slices.Delete(e.waitingWatermarks, 1, 2)
	}
}

// advanceWatermark lets each watermark pass whose records are all held or declared in a gap, and returns those.
// Invariant: the watermark never decreases. A timeout was rejected: it cannot tell a late record from a drop.
func (e *Epoch) advanceWatermark() (passed []*pb.Watermark) {
	accountedCount := e.accounted.countPrefix()
	e.waitingWatermarks = slices.DeleteFunc(e.waitingWatermarks, func(waiting *pb.Watermark) bool {
		if waiting.GetRecordCount() > accountedCount {
			return false
		}
		if e.visits.contradicts(waiting) {
			return true
		}
		if latest := e.facts.GetWatermark(); latest == nil || compareWatermarks(waiting, latest) >= 0 {
			e.facts.Watermark = waiting
			e.updateWatermarkBounds()
			e.facts.CorruptMarksSince = cmp.Or(waiting.CorruptMarksSince, e.facts.CorruptMarksSince)
		}
		passed = append(passed, waiting)
		return true
	})
	return passed
}

// compareWatermarks orders by time. On a coarse clock, two watermarks can have one time and different samplers.
func compareWatermarks(left, right *pb.Watermark) int {
	measureProgress := func(watermark *pb.Watermark) (progress uint64) {
		for _, sampler := range watermark.GetSamplers() {
			progress += uint64(sampler.GetMarkedCount()) + uint64(sampler.GetState())
		}
		return progress
	}
	return cmp.Or(cmp.Compare(left.GetTime(), right.GetTime()), cmp.Compare(measureProgress(left), measureProgress(right)))
}
