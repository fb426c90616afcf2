package engine

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

func TestBlockedTracesDrainWithinBudgetWhileOthersMark(t *testing.T) {
	const recordCount = defaultRecordBudget / 2
	control := admissionControl{budget: defaultRecordBudget}
	drivers := make([]*driver, 7)
	for index := range drivers {
		drivers[index] = &driver{}
		control.setDemand(drivers[index], tracer.Demand{WaitingCount: recordCount})
	}
	expectAdmitted := func(expected ...int) {
		t.Helper()
		var actual []int
		control.admitTraces(func(d *driver) {
			if actual = append(actual, slices.Index(drivers, d)); d.demand.IsBlocked {
				control.setDemand(d, tracer.Demand{DrainingCount: recordCount})
			} else {
				control.setDemand(d, tracer.Demand{ReservedCount: recordCount})
			}
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("admitted traces %d, expected %d", actual, expected)
		}
	}
	expectAdmitted(0, 1)
	for _, index := range []int{6, 3, 4} {
		control.setDemand(drivers[index], tracer.Demand{WaitingCount: recordCount, IsBlocked: true})
	}
	expectAdmitted(6, 3)
	control.setDemand(drivers[2], tracer.Demand{})
	control.setDemand(drivers[0], tracer.Demand{})
	expectAdmitted(5)
	control.setDemand(drivers[6], tracer.Demand{})
	expectAdmitted(4)
}
