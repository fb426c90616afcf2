package engine

import (
	"container/list"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

// Each collector gets an equal share of every switch's budget of marked packets, because traces are spread by a hash. A trace
// reserves its rate limit at the switches of its path. A batch trace that finds no room is paused at its first hops until
// there is some; an interactive one reserves regardless. See journal/mark-budget.md.
const (
	// reservedBudgetShare leaves the rest of a budget to the marks that find paths, and to interactive traces that come later.
	reservedBudgetShare = 0.9
	// budgetPeriod is the time over which a budget applies.
	budgetPeriod = time.Second
)

// markBudgets has the switches at which a trace has a reservation or waits for one.
type markBudgets struct {
	switches map[string]*switchBudget
	// share is the result of computeBudgetShare with which the waiting traces were last compared.
	share float64
	// released has the switches with waiting traces at which a reservation has ended.
	released workList[*switchBudget]
	// waitTimes has the time.Duration at which each waiting trace began to wait, the earliest first. waitCount and
	// firstWaitTime repeat it for other goroutines.
	waitTimes                list.List
	waitCount, firstWaitTime atomic.Int64
}

func (m *markBudgets) addWait(now time.Duration) *list.Element {
	defer m.publishWaits()
	return m.waitTimes.PushBack(now)
}

// removeWait takes nil for a trace that has not waited.
func (m *markBudgets) removeWait(entry *list.Element) {
	if entry != nil {
		m.waitTimes.Remove(entry)
		m.publishWaits()
	}
}

func (m *markBudgets) publishWaits() {
	if first := m.waitTimes.Front(); first != nil {
		m.firstWaitTime.Store(int64(first.Value.(time.Duration)))
	}
	m.waitCount.Store(int64(m.waitTimes.Len()))
}

type switchBudget struct {
	switchID     string
	reservedRate float64
	holderCount  int
	// waiting is in the order of arrival. An entry is outdated unless its driver's reservation is its own.
	waiting []*markReservation
}

// markReservation is the rate that a trace has reserved at switchIDs, or is waiting for.
type markReservation struct {
	driver    *driver
	switchIDs []string
	rate      float64
	// isCapped is set if rate is the trace's cap, which it can spend within budgetPeriod.
	isCapped  bool
	isGranted bool
	// waitEntry is in markBudgets.waitTimes while the reservation is in the queue of a switch.
	waitEntry *list.Element
}

// computeBudgetShare returns the marks a second that this collector may reserve at one switch, or 0 without a budget.
func (e *Engine) computeBudgetShare() float64 {
	return reservedBudgetShare * e.controllers.switchMarkBudget / float64(e.countOwners())
}

// updateReservation follows a change of the tracer's demand.
func (d *driver) updateReservation(demand tracer.MarkDemand) {
	e, share := d.engine, d.engine.computeBudgetShare()
	if demand == d.markDemand || share == 0 && d.reservation == nil {
		return
	}
	previous := d.reservation
	d.markDemand, d.reservation = demand, nil
	defer e.endReservation(previous)
	if demand.Knowledge == tracer.NotMarking {
		return
	}
	if d.isBatch && share > 0 && demand.MarksPerSecond > share {
		demand.MarksPerSecond = share
		d.tracer.LimitRate(share)
		d.wake()
	}
	packetCap := float64(d.trace.plan.GetPacketCap())
	r := &markReservation{driver: d, rate: min(demand.MarksPerSecond, packetCap), isCapped: packetCap < demand.MarksPerSecond}
	if !d.isBatch && demand.Knowledge != tracer.PathKnown {
		return
	}
	r.switchIDs = d.tracer.ListMarkedSwitches()
	switch blocking := e.findBlockingSwitch(r, previous, nil); {
	case demand.Knowledge == tracer.PathUnknown:
		d.holdMarking(true)
	case blocking == nil || !d.isBatch:
		e.grantReservation(r)
	case demand.Knowledge == tracer.PathPredicted:
		d.holdMarking(true)
	default:
		d.holdMarking(true)
		d.reservation, r.waitEntry = r, e.budgets.addWait(e.config.Now())
		blocking.waiting = append(blocking.waiting, r)
	}
}

func (d *driver) holdMarking(isHeld bool) {
	if isHeld != d.isHeld {
		d.isHeld = isHeld
		d.tracer.HoldMarking(isHeld)
		d.wake()
	}
}

// findBlockingSwitch returns a switch that has no room for r, or nil. r keeps the room of previous, which may be nil, and
// otherwise comes after the waiting traces of any switch but served.
func (e *Engine) findBlockingSwitch(r, previous *markReservation, served *switchBudget) *switchBudget {
	share := e.computeBudgetShare()
	for _, switchID := range r.switchIDs {
		b := e.budgets.switches[switchID]
		if b == nil || share == 0 {
			continue
		}
		isFull := b.holderCount > 0 && b.reservedRate+r.rate > share
		isOvertaking := served == nil && len(b.waiting) > 0
		if (isFull || isOvertaking) && (previous == nil || !previous.isGranted || !slices.Contains(previous.switchIDs, switchID)) {
			return b
		}
	}
	return nil
}

func (e *Engine) grantReservation(r *markReservation) {
	for _, switchID := range r.switchIDs {
		b := e.budgets.switches[switchID]
		if b == nil {
			b = &switchBudget{switchID: switchID}
			e.budgets.switches[switchID] = b
		}
		b.reservedRate, b.holderCount = b.reservedRate+r.rate, b.holderCount+1
	}
	e.budgets.removeWait(r.waitEntry)
	r.driver.reservation, r.isGranted, r.waitEntry = r, true, nil
	r.driver.holdMarking(false)
}

// endReservation ends r, which may be nil. If no successor stands for its latest marks, a capped one lasts until they are budgetPeriod old.
func (e *Engine) endReservation(r *markReservation) {
	switch {
	case r == nil:
	case !r.isGranted:
		e.budgets.removeWait(r.waitEntry)
		// Its entry would hold up the later traces of the switch until a reservation there ends.
		for _, switchID := range r.switchIDs {
			if b := e.budgets.switches[switchID]; b != nil && len(b.waiting) > 0 {
				e.budgets.released.add(b)
			}
		}
	case r.isCapped && r.driver.reservation == nil:
		e.loop.setTimer(newTimer(func() { e.releaseRate(r) }), e.config.Now()+budgetPeriod)
	default:
		e.releaseRate(r)
	}
}

func (e *Engine) releaseRate(r *markReservation) {
	for _, switchID := range r.switchIDs {
		b := e.budgets.switches[switchID]
		if b.reservedRate, b.holderCount = b.reservedRate-r.rate, b.holderCount-1; len(b.waiting) > 0 {
			e.budgets.released.add(b)
		} else if b.holderCount == 0 {
			delete(e.budgets.switches, switchID)
		}
	}
}

// resumeHeldTraces grants the waiting reservations for which there is room now. One that another switch blocks waits there next.
func (e *Engine) resumeHeldTraces() {
	if share := e.computeBudgetShare(); share != e.budgets.share {
		e.budgets.share = share
		for _, switchID := range slices.Sorted(maps.Keys(e.budgets.switches)) {
			e.budgets.released.add(e.budgets.switches[switchID])
		}
	}
	e.budgets.released.process(e.config.Now, func(*switchBudget) {}, func(b *switchBudget) {
		for ; len(b.waiting) > 0; b.waiting[0], b.waiting = nil, b.waiting[1:] {
			r := b.waiting[0]
			if r.driver.reservation != r {
				continue
			}
			switch blocking := e.findBlockingSwitch(r, nil, b); blocking {
			case b:
				return
			case nil:
				e.grantReservation(r)
			default:
				blocking.waiting = append(blocking.waiting, r)
			}
		}
		if b.holderCount == 0 {
			delete(e.budgets.switches, b.switchID)
		}
	})
}
