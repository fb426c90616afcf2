package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// isOverdue reports whether the trace needs the records of s, and s has not answered this collector for duration.
func (t *traceProgress) isOverdue(s *session, duration time.Duration) bool {
	return s.isSilentFor(t.now, duration) && (s.isOnPath || t.analysis.isPending(s.switchID))
}

// needsSecondDriver reports whether a needed switch is or was unreachable for secondDriverDelay, and may be reachable
// for another collector. A batch trace gets one only if it is known to be: beside a dead zone, a second driver doubles its cost.
func (t *traceProgress) needsSecondDriver() bool {
	return t.state.GetNeedsSecondDriver() || len(t.listAddedDrivers()) > 0 ||
		!t.plan.GetIsBatch() && t.hasSession(func(s *session) bool { return !s.isDown && t.isOverdue(s, timing.secondDriverDelay) })
}

// listAddedDrivers returns the stored added drivers, and a collector for each needed switch that none of them reaches. The
// second driver is chosen by rank, and may be cut off too.
func (t *traceProgress) listAddedDrivers() []string {
	names := slices.Clip(t.state.GetAddedDriverNames())
	for _, s := range t.sessions {
		if t.config.ListReachingCollectors == nil || !t.isOverdue(s, 2*timing.secondDriverDelay) {
			continue
		}
		reachingNames := t.config.ListReachingCollectors(s.switchID)
		if len(reachingNames) > 0 && !slices.ContainsFunc(reachingNames, func(name string) bool { return slices.Contains(names, name) }) {
			names = append(names, reachingNames[t.config.DriverID/2%uint64(len(reachingNames))])
		}
	}
	return names
}

// needsMoreDrivers reports whether the stored state lacks a driver that the trace needs.
func (t *traceProgress) needsMoreDrivers() bool {
	return t.needsSecondDriver() != t.state.GetNeedsSecondDriver() || len(t.listAddedDrivers()) > len(t.state.GetAddedDriverNames())
}

// isCutOff reports whether the trace needs s, which answers another collector and not this one.
func (t *traceProgress) isCutOff(s *session) bool {
	return s.state == pb.ArmState_unreachable && t.isOverdue(s, 0) && t.config.ListReachingCollectors != nil && len(t.config.ListReachingCollectors(s.switchID)) > 0
}

// computeVerdictDelay returns for how long this driver leaves the verdict to one that may hold records which it cannot
// fetch. The first verdict that is written is final.
func (t *traceProgress) computeVerdictDelay() time.Duration {
	switch {
	case t.isSecondDriver() && t.hasSession(func(s *session) bool {
		return s.state == pb.ArmState_unreachable && s.status == nil && t.isOverdue(s, 0)
	}):
		return timing.secondDriverEndDelay
	case t.hasSession(func(s *session) bool { return s.isReachedByOthers }):
		return timing.secondDriverEndDelay / 2
	}
	return 0
}
