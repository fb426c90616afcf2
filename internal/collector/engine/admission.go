package engine

import "github.com/curiocloud/hoptrace/internal/collector/tracer"

// defaultRecordBudget bounds, in records of 16 bytes, both the reserved and the draining records. The budgets are separate
// so that a complete sample never waits for a trace that is still marking.
const defaultRecordBudget = 8 << 20

// admissionControl lets the records of large traces wait at their switches until the collector has memory for them.
type admissionControl struct {
	budget                       int
	reservedCount, drainingCount int
	// waiting has the traces in the order of their start, and blocked those that cannot go on. An entry may be outdated.
	waiting, blocked []*driver
}

// setDemand replaces the demand of d.
func (a *admissionControl) setDemand(d *driver, demand tracer.Demand) {
	a.reservedCount += demand.ReservedCount - d.demand.ReservedCount
	a.drainingCount += demand.DrainingCount - d.demand.DrainingCount
	if demand.WaitingCount > 0 && d.demand.WaitingCount == 0 {
		a.waiting = append(a.waiting, d)
	}
	if demand.IsBlocked && !d.demand.IsBlocked {
		a.blocked = append(a.blocked, d)
	}
	d.demand = demand
}

// admitTraces calls admit, which must update the demand, for each trace that the budgets allow.
func (a *admissionControl) admitTraces(admit func(*driver)) {
	for len(a.blocked) > 0 && a.drainingCount < a.budget {
		if d := popFirst(&a.blocked); d.demand.IsBlocked {
			admit(d)
		}
	}
	for len(a.waiting) > 0 && (a.reservedCount < a.budget || a.waiting[0].demand.WaitingCount == 0) {
		if d := popFirst(&a.waiting); d.demand.WaitingCount > 0 && !d.demand.IsBlocked {
			admit(d)
		}
	}
}

func popFirst[Item any](queue *[]*Item) *Item {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
