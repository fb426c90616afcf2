package fact

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The bounds of a time about which nothing is known. They leave room for sums without overflow.
const (
	DistantPast   int64 = math.MinInt64 / 4
	DistantFuture int64 = math.MaxInt64 / 4
)

// Clock converts times of one hop to bounds on the collector's clock. It rests only on request and reply intervals
// and on the bound on rate error.
type Clock struct {
	samples  []*pb.ClockSample
	errorPPM int64
}

// NewClock returns the relation that samples give. If they contradict one another, the rate error exceeded
// errorPPM or a clock stopped, and the result knows nothing.
func NewClock(samples []*pb.ClockSample, errorPPM uint32) Clock {
	clock := Clock{samples: samples, errorPPM: int64(errorPPM)}
	for _, sample := range samples {
		if clock.Earliest(sample.GetReplyTime()) > clock.Latest(sample.GetReplyTime()) {
			return Clock{}
		}
	}
	return clock
}

// IsKnown reports whether the clock gives finite bounds.
func (c Clock) IsKnown() bool { return len(c.samples) > 0 }

// Earliest returns a lower bound on the collector's clock at hopTime.
func (c Clock) Earliest(hopTime int64) int64 {
	bound := DistantPast
	for _, sample := range c.samples {
		elapsed := hopTime - sample.GetReceiveTime()
		bound = max(bound, sample.GetRequestTime()+elapsed-c.computeDrift(elapsed))
	}
	return bound
}

// Latest returns an upper bound on the collector's clock at hopTime.
func (c Clock) Latest(hopTime int64) int64 {
	bound := DistantFuture
	for _, sample := range c.samples {
		elapsed := hopTime - sample.GetReplyTime()
		bound = min(bound, sample.GetResponseTime()+elapsed+c.computeDrift(elapsed))
	}
	return bound
}

// FindTimeBefore returns a time of the hop that is not after collectorTime. The clock must be known.
func (c Clock) FindTimeBefore(collectorTime int64) int64 {
	bound := DistantPast
	for _, sample := range c.samples {
		elapsed := collectorTime - sample.GetResponseTime()
		bound = max(bound, sample.GetReplyTime()+elapsed-c.computeDrift(elapsed))
	}
	return bound
}

// FindTimeAfter returns a time of the hop that is not before collectorTime. The clock must be known.
func (c Clock) FindTimeAfter(collectorTime int64) int64 {
	bound := DistantFuture
	for _, sample := range c.samples {
		elapsed := collectorTime - sample.GetRequestTime()
		bound = min(bound, sample.GetReceiveTime()+elapsed+c.computeDrift(elapsed))
	}
	return bound
}

func (c Clock) computeDrift(elapsed int64) int64 {
	return (max(elapsed, -elapsed)/1e6 + 1) * c.errorPPM
}

// Estimate returns the middle of the bounds on hopTime. No proof may use it.
func (c Clock) Estimate(hopTime int64) int64 { return (c.Earliest(hopTime) + c.Latest(hopTime)) / 2 }

// Time is a time on the clock of an epoch, or on the collector's.
type Time struct {
	// epoch is nil for the collector's clock.
	epoch *Epoch
	value int64
	// offset is added after the conversion to the collector's clock.
	offset int64
}

// Always is the interval of a fact whose times are unknown.
var Always = Interval{Time{value: DistantPast}, Time{value: DistantFuture}}

// NewCollectorTime returns a time on the collector's clock.
func NewCollectorTime(value int64) Time { return Time{value: value} }

// Add returns t plus duration.
func (t Time) Add(duration int64) Time { return Time{t.epoch, t.value, t.offset + duration} }

// Earliest returns a lower bound on t on the collector's clock.
func (t Time) Earliest() int64 {
	if t.epoch == nil {
		return t.value + t.offset
	}
	return t.epoch.Clock.Earliest(t.value) + t.offset
}

// Latest returns an upper bound on t on the collector's clock.
func (t Time) Latest() int64 {
	if t.epoch == nil {
		return t.value + t.offset
	}
	return t.epoch.Clock.Latest(t.value) + t.offset
}

// Estimate returns the middle of the bounds on t, and whether they are finite. No proof may use it.
func (t Time) Estimate() (collectorTime int64, isKnown bool) {
	earliest, latest := t.Earliest(), t.Latest()
	return (earliest + latest) / 2, earliest > DistantPast/2 && latest < DistantFuture/2
}

// Precedes reports whether t is provably not after other.
func (t Time) Precedes(other Time) bool {
	if t.epoch == other.epoch {
		return t.value+t.offset <= other.value+other.offset
	}
	return t.Latest() <= other.Earliest()
}

// Interval is the time from Start to End, both included.
type Interval struct{ Start, End Time }

// Contains reports whether i provably contains other.
func (i Interval) Contains(other Interval) bool {
	return (i.Start == Always.Start || i.Start.Precedes(other.Start)) && (i.End == Always.End || other.End.Precedes(i.End))
}

// MayOverlap reports whether i may include a time of other. The start of i is excluded.
func (i Interval) MayOverlap(other Interval) bool {
	return (i.Start == Always.Start || !other.End.Precedes(i.Start)) && (i.End == Always.End || !i.End.Add(1).Precedes(other.Start))
}

// Extend returns the smallest interval around the known ends of i and added.
func (i Interval) Extend(added Interval) Interval {
	if start, isKnown := added.Start.Estimate(); isKnown {
		if current, hasCurrent := i.Start.Estimate(); !hasCurrent || start < current {
			i.Start = added.Start
		}
	}
	if end, isKnown := added.End.Estimate(); isKnown {
		if current, hasCurrent := i.End.Estimate(); !hasCurrent || end > current {
			i.End = added.End
		}
	}
	return i
}

// EstimateDuration returns the length of i, or 0 if an end is unknown.
func (i Interval) EstimateDuration() int64 {
	start, hasStart := i.Start.Estimate()
	end, hasEnd := i.End.Estimate()
	if !hasStart || !hasEnd {
		return 0
	}
	return max(0, end-start)
}

// EstimateOverlap returns how much of i lies in at least one of others.
func (i Interval) EstimateOverlap(others []Interval) (overlap int64) {
	if len(others) == 0 {
		return 0
	}
	start, _ := i.Start.Estimate()
	end := start + i.EstimateDuration()
	for _, other := range slices.SortedFunc(slices.Values(others), CompareStarts) {
		if duration := other.EstimateDuration(); duration > 0 {
			otherStart, _ := other.Start.Estimate()
			overlap += max(0, min(end, otherStart+duration)-max(start, otherStart))
			start = max(start, otherStart+duration)
		}
	}
	return overlap
}

// CompareStarts orders intervals by the estimates of their starts.
func CompareStarts(left, right Interval) int {
	leftStart, _ := left.Start.Estimate()
	rightStart, _ := right.Start.Estimate()
	return cmp.Compare(leftStart, rightStart)
}
