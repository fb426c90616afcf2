package engine

import (
	"testing"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDormantTracesDoNotHoldUpOthers(t *testing.T) {
	const deadCount, liveCount = 2 * minRunningLimit, minRunningLimit
	f := newTestFleet(t, deadCount, 1)
	f.traceSwitches(0, deadCount)
	f.runSeconds(5)
	f.isOverloaded = true
	f.runSeconds(20)
	for tag := uint64(deadCount + 1); tag <= deadCount+liveCount+1; tag++ {
		f.controller.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(tag, 1, nil, f.now, func(plan *pb.TracePlan) {
			plan.IsBatch, plan.Origins[0].SwitchId = true, "live"
		})}})
	}
	f.expectRunningCount(deadCount + liveCount)
	for index := range deadCount {
		f.addAgent(formatDeadID(index))
	}
	if f.runSeconds(5); f.dormant.count.Load() != 0 || f.dormant.batchDrivers.Len() != 0 {
		t.Errorf("%d traces are dormant after their switches have returned, expected 0", f.dormant.count.Load())
	}
}

func TestOnlyTheExcessOfDormantBatchTracesIsShed(t *testing.T) {
	const excessCount, deadCount = 10, maxDormantBatchCount + 10
	f := newTestFleet(t, deadCount, 1)
	f.controller.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(deadCount+1, 1, nil, f.now, func(plan *pb.TracePlan) {
		plan.Origins[0].SwitchId = formatDeadID(0)
	})}})
	f.traceSwitches(0, excessCount)
	f.runSeconds(5)
	f.traceSwitches(excessCount, deadCount)
	listEndedTags := func() (tags []mark.Tag) {
		for tag := range mark.Tag(deadCount + 1) {
			if d := f.traces[tag+1].driver; d.pending != nil && d.pending.update.GetVerdict() != nil {
				tags = append(tags, tag+1)
			}
		}
		return tags
	}
	if f.runSeconds(9); len(listEndedTags()) > 0 {
		t.Errorf("the traces %v have ended after an outage of 14 s, expected none", listEndedTags())
	}
	f.runSeconds(6)
	if tags := listEndedTags(); len(tags) != excessCount || tags[excessCount-1] != excessCount {
		t.Errorf("the traces %v have ended after an outage of 20 s, expected the %d oldest of class batch", tags, excessCount)
	}
}
