package linux

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// A round starts roundInterval after the previous one if there is work, and idleInterval after it otherwise.
	roundInterval = 10 * time.Millisecond
	idleInterval  = time.Second
	// counterDeletionInterval separates two scans of the flow counters.
	counterDeletionInterval = 2 * time.Second
	// countTimeout bounds the wait of a drain for unmarked packets in a qdisc. Soundness does not depend on it.
	countTimeout = time.Second
)

type drainRequest struct {
	tag         mark.Tag
	requestTime time.Duration
	done        func()
	// awaited is set by the first round after requestTime, when the earlier packets have reached their qdiscs.
	awaited   awaitedCounts
	isStarted bool
}

// Drain implements agent.Datapath.
func (d *datapath) Drain(tag mark.Tag, done func()) {
	if tag == agent.AnyTag {
		d.liveness.add(done)
		return
	}
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	d.drains = append(d.drains, drainRequest{tag: tag, requestTime: d.clock.Now(), done: done})
	d.startRound()
}

func (d *datapath) startRound() { sendSignal(d.wake) }

func (d *datapath) runRounds(ctx, eventContext context.Context) error {
	// Events that were lost before the first round may be as old as the programs.
	var previousTime, deletionTime time.Duration
	for {
		startTime := d.clock.Now()
		hasWork, err := d.runRound(ctx, eventContext, previousTime, startTime)
		if previousTime = startTime; err == nil && startTime >= deletionTime {
			err, deletionTime = errors.Join(d.deleteUnusedCounters(), d.detachUnusedTracepoints()), startTime+counterDeletionInterval
		}
		if err != nil {
			return err
		}
		if time.Sleep(startTime + roundInterval - d.clock.Now()); hasWork && ctx.Err() == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.wake:
		case <-time.After(idleInterval):
		}
	}
}

// runRound reads all that the kernel has done up to startTime, settles the visits and finishes the drains that this allows.
func (d *datapath) runRound(ctx, eventContext context.Context, previousTime, startTime time.Duration) (hasWork bool, err error) {
	if err := d.flushEvents(eventContext); err != nil {
		return false, err
	}
	if err := d.view.Load().checkUnderlays(); err != nil {
		return false, err
	}
	if d.nftables != nil {
		if err := d.nftables.ReadVerdicts(); err != nil {
			return false, err
		}
	}
	if lostEventCount := d.hooks.CountLostEvents(); lostEventCount != d.lostEventCount {
		// The agent may have been paused since startTime.
		d.lostEventCount, d.lostEventTime = lostEventCount, d.clock.Now()
		d.tracer.DeclareLostRecords(agent.AnyTag, min(previousTime, d.findEarliestArrival()), d.lostEventTime)
	}
	if count := d.hooks.CountUnfollowedCompactMarks(); count != d.unfollowedCompactCount {
		d.unfollowedCompactCount = count
		d.tracer.DeclareLostRecords(agent.AnyTag, previousTime, d.clock.Now())
	}
	unsent, earliestArrivals := d.takeSettledVisits(startTime)
	d.recordDrops(ctx, d.takeExplainedVisits(unsent, earliestArrivals))
	return d.finishDrains(startTime, earliestArrivals) || len(earliestArrivals) > 0, nil
}

func (d *datapath) findEarliestArrival() time.Duration {
	d.visitMutex.Lock()
	defer d.visitMutex.Unlock()
	earliest := d.clock.Now()
	for _, v := range d.visits {
		earliest = min(earliest, v.packet.Time)
	}
	return earliest
}

// takeSettledVisits removes the settled visits, and returns the foreign ones and the logged ones of which a copy may not have left, in
// order of arrival. It also returns the earliest arrival of each trace's remaining awaited visits.
func (d *datapath) takeSettledVisits(completeTime time.Duration) (unsent []*visit, earliestArrivals map[mark.Tag]time.Duration) {
	d.visitMutex.Lock()
	defer d.visitMutex.Unlock()
	d.completeTime = completeTime
	earliestArrivals = d.releaseSends()
	attachTime := time.Duration(d.tracepoints.attachTime.Load())
	for key, v := range d.visits {
		switch tag := v.tag; {
		// A copy from before the tracepoints seems to stay queued. With the compact mark it would delay the watermarks of all traces.
		case v.isSettled(completeTime), v.hasQueuedCopy() && v.packet.Time < attachTime:
			if delete(d.visits, key); v.isForeign || (v.logged.IsLogged() && (!v.hasLeft() || len(v.drops) > 0 || v.hasUnknownSource || v.hasOVNCopies || len(v.downIndexes) > 0)) {
				unsent = append(unsent, v)
			}
		case v.hasQueuedCopy() && v.lastEventTime < d.lostEventTime:
			// Its send may be among the lost events, whose gap covers it.
		case v.isAwaited():
			earliestArrivals[tag] = min(cmp.Or(earliestArrivals[tag], v.packet.Time), v.packet.Time)
		}
	}
	slices.SortFunc(unsent, func(left, right *visit) int { return cmp.Compare(left.packet.Time, right.packet.Time) })
	return unsent, earliestArrivals
}

// finishDrains finishes each drain from before completeTime that no remaining visit or queued packet of its trace precedes.
// A visit with compactTag may be of any trace.
func (d *datapath) finishDrains(completeTime time.Duration, earliestArrivals map[mark.Tag]time.Duration) (hasUnfinished bool) {
	d.drainMutex.Lock()
	drains := d.drains
	d.drains = nil
	d.drainMutex.Unlock()
	startingTags := map[mark.Tag]bool{}
	for _, drain := range drains {
		if !drain.isStarted && drain.requestTime < completeTime {
			startingTags[drain.tag] = true
		}
	}
	awaited := d.listAwaitedCounts(startingTags)
	var unfinished []drainRequest
	for _, drain := range drains {
		if !drain.isStarted && drain.requestTime < completeTime {
			drain.isStarted, drain.awaited = true, awaited[drain.tag]
		}
		hasEarlierVisit := slices.ContainsFunc([]mark.Tag{drain.tag, compactTag}, func(tag mark.Tag) bool {
			earliest, hasVisit := earliestArrivals[tag]
			return hasVisit && earliest <= drain.requestTime
		})
		if drain.isStarted && !hasEarlierVisit && d.settleCounts(drain.awaited, completeTime-drain.requestTime > countTimeout) {
			drain.done()
		} else {
			unfinished = append(unfinished, drain)
		}
	}
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	d.drains = append(unfinished, d.drains...)
	return len(d.drains) > 0
}
