package ownership

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// Two heartbeats more than maxHeartbeatGap apart say nothing of the time between them.
	maxHeartbeatGap = time.Second
	// maxServedPeriodCount bounds the periods that are kept. The time before the oldest counts as an outage.
	maxServedPeriodCount = 32
)

// Availability records when some collector was live. Every trace then had an owner, however long ago it was last written.
// A controller that has just started, or was cut off, learns the latest period from the heartbeats of the others.
// The zero value knows no period.
type Availability struct {
	periods []servedPeriod
	// ownTime is when the controller last saw its own heartbeat, and peerDuration the longest that others have reported since.
	ownTime, peerDuration time.Duration
	hasOwnHeartbeat       bool
}

type servedPeriod struct{ startTime, endTime time.Duration }

// AddPeerHeartbeat takes a new heartbeat of another controller.
func (a *Availability) AddPeerHeartbeat(heartbeat *pb.ControllerHeartbeat) {
	a.peerDuration = max(a.peerDuration, time.Duration(heartbeat.GetServedDuration()))
}

// AddOwnHeartbeat notes that the controller saw its own heartbeat at now, and whether a collector is live.
func (a *Availability) AddOwnHeartbeat(now time.Duration, hasCollector bool) {
	// After a gap, the heartbeats of the others may be as old as the gap.
	isCurrent, startTime := a.hasOwnHeartbeat && now-a.ownTime <= maxHeartbeatGap, now
	if isCurrent {
		startTime -= a.peerDuration
	}
	if a.ownTime, a.peerDuration, a.hasOwnHeartbeat = now, 0, true; hasCollector {
		a.addPeriod(startTime, now)
	}
}

// addPeriod requires that no period ends after endTime.
func (a *Availability) addPeriod(startTime, endTime time.Duration) {
	for length := len(a.periods); length > 0 && startTime-a.periods[length-1].endTime <= maxHeartbeatGap; length-- {
		startTime, a.periods = min(startTime, a.periods[length-1].startTime), a.periods[:length-1]
	}
	a.periods = append(slices.Delete(a.periods, 0, max(0, len(a.periods)+1-maxServedPeriodCount)), servedPeriod{startTime, endTime})
}

// GetServedDuration returns the length of the period that goes on at now, or 0.
func (a *Availability) GetServedDuration(now time.Duration) time.Duration {
	if length := len(a.periods); length > 0 && now-a.periods[length-1].endTime <= maxHeartbeatGap {
		return a.periods[length-1].endTime - a.periods[length-1].startTime
	}
	return 0
}

// ListServedPeriods returns the periods, oldest first.
func (a *Availability) ListServedPeriods() (periods []*pb.Interval) {
	for _, period := range a.periods {
		periods = append(periods, &pb.Interval{Start: int64(period.startTime), End: int64(period.endTime)})
	}
	return periods
}
