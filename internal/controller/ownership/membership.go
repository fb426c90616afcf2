package ownership

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// HeartbeatInterval is the time between the heartbeats of a controller, and so between its ticks.
	HeartbeatInterval = 250 * time.Millisecond
	// MaxUnansweredTickCount is the number of ticks in a row after which a controller stops listing a silent collector.
	MaxUnansweredTickCount = 4
	// A run of a controller is dead, and later its key is removed, after this many of the observer's own heartbeats
	// without one from it.
	deadHeartbeatCount    = 5
	removalHeartbeatCount = 240
	// maxLoadFactor bounds the growth of a collector's share when starved ones lose theirs.
	maxLoadFactor = 3
)

// Membership is one controller's view of the live controllers and collectors. A collector is live while the latest
// heartbeat of a live controller lists it. Liveness is measured in the observer's own heartbeats as they come back from
// the store, so neither an outage of the store nor a pause of the observer makes anyone dead.
type Membership struct {
	runID uint64
	runs  map[uint64]*controllerRun
	// ownSequence outlives the observer's key, which a restore removes.
	ownSequence uint64
}

type controllerRun struct {
	heartbeat *pb.ControllerHeartbeat
	// missedCount is the number of own heartbeats since the run's last new one.
	missedCount int
}

// NewMembership returns the view of the controller whose heartbeats have runID.
func NewMembership(runID uint64) *Membership {
	return &Membership{runID: runID, runs: map[uint64]*controllerRun{}}
}

// GetOwnSequence returns the sequence of the observer's latest heartbeat in the store.
func (m *Membership) GetOwnSequence() uint64 { return m.ownSequence }

// AddHeartbeat reports whether heartbeat is new. Several copies of one may be stored, in any order, and a controller
// that can write but not read repeats one for ever.
func (m *Membership) AddHeartbeat(heartbeat *pb.ControllerHeartbeat) (isNew bool) {
	if run := m.runs[heartbeat.GetRunId()]; run != nil && heartbeat.GetSequence() <= run.heartbeat.GetSequence() {
		return false
	}
	if heartbeat.GetRunId() == m.runID {
		m.ownSequence = heartbeat.GetSequence()
		for _, run := range m.runs {
			run.missedCount++
		}
	}
	m.runs[heartbeat.GetRunId()] = &controllerRun{heartbeat: heartbeat}
	return true
}

// TakeExpiredRuns forgets the runs whose keys should be removed, and returns their IDs.
func (m *Membership) TakeExpiredRuns() (runIDs []uint64) {
	for runID, run := range m.runs {
		if run.missedCount >= removalHeartbeatCount {
			runIDs = append(runIDs, runID)
			delete(m.runs, runID)
		}
	}
	return runIDs
}

// listLiveRuns returns the most recent run first.
func (m *Membership) listLiveRuns() []*controllerRun {
	runs := slices.DeleteFunc(slices.Collect(maps.Values(m.runs)), func(run *controllerRun) bool { return run.missedCount >= deadHeartbeatCount })
	slices.SortFunc(runs, func(a, b *controllerRun) int {
		return cmp.Or(cmp.Compare(a.missedCount, b.missedCount), cmp.Compare(a.heartbeat.GetRunId(), b.heartbeat.GetRunId()))
	})
	return runs
}

// ListCollectors returns the live collectors, ordered by name. The caller must not modify them.
func (m *Membership) ListCollectors() (collectors []*pb.CollectorStatus) {
	var starved []*pb.CollectorStatus
	for _, run := range m.listLiveRuns() {
		collectors, starved = append(collectors, run.heartbeat.GetCollectors()...), append(starved, run.heartbeat.GetStarvedCollectors()...)
	}
	collectors = append(collectors, starved...) // A collector is starved only if every controller that lists it says so.
	slices.SortStableFunc(collectors, func(a, b *pb.CollectorStatus) int { return strings.Compare(a.GetName(), b.GetName()) })
	return slices.CompactFunc(collectors, func(a, b *pb.CollectorStatus) bool { return a.GetName() == b.GetName() })
}

// IsStarved reports whether the collector with status has too little CPU time to drive traces.
func IsStarved(status *pb.CollectorStatus) bool {
	return status.GetCpuSupply() == pb.CPUSupply_cpu_starved
}

// SelectOwners returns those of the live collectors that own traces. The starved ones do only if the others could not
// take their work, so collectors that are all slow keep their shares. See journal/slow-collectors.md.
func SelectOwners(collectors []*pb.CollectorStatus) []*pb.CollectorStatus {
	sufficientCount := 0
	for _, collector := range collectors {
		if collector.GetCpuSupply() == pb.CPUSupply_cpu_sufficient {
			sufficientCount++
		}
	}
	if maxLoadFactor*sufficientCount < len(collectors) {
		return collectors
	}
	return slices.DeleteFunc(slices.Clone(collectors), IsStarved)
}

// GetControllerAddresses returns the address of each live controller that serves collectors, by name.
func (m *Membership) GetControllerAddresses() map[string]string {
	addresses := map[string]string{}
	for _, run := range slices.Backward(m.listLiveRuns()) {
		if address := run.heartbeat.GetAddress(); address != "" {
			addresses[run.heartbeat.GetName()] = address
		}
	}
	return addresses
}
