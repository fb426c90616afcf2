package engine

import (
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/util/classqueue"
)

// defaultRecordBudget bounds, in records of 16 bytes, both the reserved and the draining records. The budgets are separate
// so that a complete sample never waits for a trace that is still marking.
const defaultRecordBudget = 8 << 20

// admissionControl lets the records of large traces wait at their switches until the collector has memory for them.
type admissionControl struct {
	budget                       int
	reservedCount, drainingCount int
	// waiting has the traces in the order of their start, and blocked those that cannot go on. An entry may be outdated.
	waiting, blocked classqueue.Queue[driver]
}

// setDemand replaces the demand of d.
func (a *admissionControl) setDemand(d *driver, demand tracer.Demand) {
	a.reservedCount += demand.ReservedCount - d.demand.ReservedCount
	a.drainingCount += demand.DrainingCount - d.demand.DrainingCount
	if demand.WaitingCount > 0 && d.demand.WaitingCount == 0 {
		a.waiting.Push(d, d.isBatch)
	}
	if demand.IsBlocked && !d.demand.IsBlocked {
		a.blocked.Push(d, d.isBatch)
	}
	d.demand = demand
}

// admitTraces calls admit, which must update the demand, for each trace that the budgets allow.
func (a *admissionControl) admitTraces(admit func(*driver)) {
	for a.blocked.Len() > 0 && a.drainingCount < a.budget {
		if d := a.blocked.Pop(); d.demand.IsBlocked {
			admit(d)
		}
	}
	for a.waiting.Len() > 0 && (a.reservedCount < a.budget || a.waiting.Peek().demand.WaitingCount == 0) {
		if d := a.waiting.Pop(); d.demand.WaitingCount > 0 && !d.demand.IsBlocked {
			admit(d)
		}
	}
}
