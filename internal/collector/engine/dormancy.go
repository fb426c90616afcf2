package engine

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A dormant trace only waits for switches that no collector reaches. It loads no switch, so it does not count against the
// limits of the startQueue. It does hold memory and a slot at the controllers, and all dormant traces end or resume at the
// same time, so their number is bounded. See journal/dormant-traces.md.
const (
	// Beyond maxDormantBatchCount dormant batch traces, the oldest is shed: it takes a switch for down once that, or its
	// zone, has not answered for shedOutage.
	maxDormantBatchCount = 1024
	shedOutage           = 15 * time.Second
)

// dormantTraces counts the running traces that are dormant.
type dormantTraces struct {
	count            atomic.Int64
	interactiveCount int
	// batchDrivers has each *driver of class batch among them that has not been shed, the oldest first.
	batchDrivers list.List
}

// dormancy is the part of a driver in dormantTraces.
type dormancy struct {
	isDormant, isShed bool
	entry             *list.Element
}

// hasFailedOrigins reports whether trace is of class batch and cannot mark a packet, because all its origins are in failed zones.
// It is then dormant from its start, for which it needs no room. The tracer knows that only after its own dial has timed out.
func (e *Engine) hasFailedOrigins(trace *assignedTrace) bool {
	origins := trace.plan.GetOrigins()
	return trace.plan.GetIsBatch() && len(origins) > 0 && len(trace.state.GetGrants())+len(trace.state.GetAddedOrigins()) == 0 &&
		!slices.ContainsFunc(origins, func(origin *pb.Origin) bool { return !e.reachability.isInFailedZone(origin.GetSwitchId()) })
}

// setDormant takes whether the tracer is dormant.
func (d *driver) setDormant(isDormant bool) {
	all := &d.engine.dormant
	if isDormant = isDormant || d.isRunning && d.engine.hasFailedOrigins(d.trace); isDormant == d.dormancy.isDormant {
		return
	}
	change := -1
	if d.dormancy.isDormant = isDormant; isDormant {
		change = 1
	}
	switch all.count.Add(int64(change)); {
	case !d.isBatch:
		all.interactiveCount += change
	case d.dormancy.entry != nil:
		all.batchDrivers.Remove(d.dormancy.entry)
		d.dormancy.entry = nil
	case isDormant && !d.dormancy.isShed:
		d.dormancy.entry = all.batchDrivers.PushBack(d)
	}
	if all.batchDrivers.Len() > maxDormantBatchCount {
		oldest := all.batchDrivers.Remove(all.batchDrivers.Front()).(*driver)
		oldest.dormancy.entry, oldest.dormancy.isShed = nil, true
		oldest.wake()
	}
}

// getOutage is Engine.GetOutage for the trace of d.
func (d *driver) getOutage(switchID string) (duration time.Duration, isDown bool) {
	duration, isDown = d.engine.GetOutage(switchID)
	if d.dormancy.isShed && duration > 0 {
		isDown = isDown || max(duration, time.Duration(d.engine.reachability.findZoneOutage(switchID).GetDuration())) >= shedOutage
	}
	return duration, isDown && !d.engine.redials.lacksAttempt(switchID, d.startTime)
}
