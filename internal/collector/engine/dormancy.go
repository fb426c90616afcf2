package engine

import (
	"container/list"
	"sync/atomic"
	"time"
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

func (d *driver) setDormant(isDormant bool) {
	all := &d.engine.dormant
	if isDormant == d.dormancy.isDormant {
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
