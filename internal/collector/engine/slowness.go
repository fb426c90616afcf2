package engine

import (
	"maps"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// With fixed timeouts, a switch that answers late gets each request several times, and from a second driver too, which
// makes it later still. The timeouts therefore grow with the measured round trips. See journal/overload-collapse.md.
const (
	// A round trip adds allowanceFactor times its excess over promptRoundTrip to the timeouts, up to maxAllowance.
	promptRoundTrip = time.Second
	allowanceFactor = 4
	maxAllowance    = time.Minute
	// The fleet's round trip is the median of a period, if minFleetSampleCount switches answered in it. It also applies to
	// switches that have not answered yet.
	fleetSamplePeriod   = 2 * time.Second
	minFleetSampleCount = 32
)

// roundTrip is the latest measurement of a link.
type roundTrip struct {
	// requestTime is that of the latest answered request. A status that repeats it was not asked for.
	requestTime, duration time.Duration
}

// fleetRoundTrips has the latest round trip of each switch in the period that ends at endTime.
type fleetRoundTrips struct {
	durations map[string]time.Duration
	endTime   time.Duration
	// median is that of the previous period, or 0.
	median time.Duration
}

// measureRoundTrip notes the time since the request that status answers, if it is the first answer to that.
func (l *link) measureRoundTrip(status *pb.HopStatus) {
	if requestTime := time.Duration(status.GetRequestTime()); requestTime > l.roundTrip.requestTime {
		l.roundTrip = roundTrip{requestTime, l.answerTime - requestTime}
		l.engine.roundTrips.durations[l.switchID] = l.roundTrip.duration
	}
}

// endPeriod sets the median, and begins a new period at now.
func (f *fleetRoundTrips) endPeriod(now time.Duration) {
	f.median = 0
	if len(f.durations) >= minFleetSampleCount && now < f.endTime+fleetSamplePeriod {
		f.median = slices.Sorted(maps.Values(f.durations))[len(f.durations)/2]
	}
	f.durations, f.endTime = map[string]time.Duration{}, now+fleetSamplePeriod
}

// getAllowance returns by how much the timeouts for switchID are extended. It is 0 unless answers are late.
func (e *Engine) getAllowance(switchID string) time.Duration {
	duration := e.roundTrips.median
	if l := e.links[switchID]; l != nil {
		duration = max(duration, l.roundTrip.duration)
	}
	return min(allowanceFactor*max(0, duration-promptRoundTrip), maxAllowance)
}
