package scenario

import (
	"testing"
	"time"
)

func TestSparseMarksSpanTheTimeOfTheSample(t *testing.T) {
	s := &Scenario{Flows: []FlowGroup{{}}}
	s.Flows[0].Trace = Trace{PacketCap: 300, MarksPerSecond: 10, Window: time.Minute}
	if s.UseSparseMarks(); s.Flows[0].Trace.PacketCap != SparsePacketCap || s.Flows[0].Trace.MarksPerSecond != 0.1 {
		t.Errorf("trace = %+v, expected 4 marks, 10 s apart", s.Flows[0].Trace)
	}
}
