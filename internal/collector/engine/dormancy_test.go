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

func TestTraceFromAFailedZoneNeedsNoRoomAndAsksNoHint(t *testing.T) {
	const deadCount = 2 * minZoneFailureCount
	f := newTestFleet(t, deadCount+1, 1)
	f.traceSwitches(0, deadCount)
	f.runSeconds(5)
	f.startQueue.limit.count = 0
	f.controller.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(deadCount+1, 1, nil, f.now, func(plan *pb.TracePlan) {
		plan.IsBatch, plan.Origins[0].SwitchId, plan.HintSwitchIds = true, formatDeadID(deadCount), []string{"live"}
	})}})
	if f.expectRunningCount(deadCount + 1); f.countActiveTraces() != 0 {
		t.Errorf("%d traces count against the limit, expected 0", f.countActiveTraces())
	}
	d := f.traces[deadCount+1].driver
	if f.runSeconds(3); len(d.links) != 1 {
		t.Errorf("the trace has asked %d switches, expected only its origin", len(d.links))
	}
	f.addAgent(formatDeadID(deadCount))
	if f.runSeconds(5); len(d.links) != 2 || d.dormancy.isDormant {
		t.Errorf("after the origin's return the trace has asked %d switches and isDormant = %t, expected 2 and false", len(d.links), d.dormancy.isDormant)
	}
}
