package fact_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkedInterval is from 10 s to 11 s on the collector's clock.
var checkedInterval = fact.Interval{Start: fact.NewCollectorTime(10000 * millisecond), End: fact.NewCollectorTime(11000 * millisecond)}

// makeEvidence returns a switch whose clock is the collector's within 10 ms. It has been armed since 5 s, and has reported until 20 s.
func makeEvidence() *pb.Evidence {
	return &pb.Evidence{
		FormatVersion: fact.FormatVersion, Hops: []*pb.HopEvidence{{SwitchId: "a", State: pb.ArmState_armed, CurrentEpoch: 1}},
		Epochs: []*pb.EpochEvidence{{
			SwitchId: "a", Epoch: 1, Confirmed: true, ArmedSince: 5000 * millisecond, ClockSamples: []*pb.ClockSample{makeSample(990, 1000, 1010)},
			Watermark: &pb.Watermark{Time: 20000 * millisecond, RecordCount: 10},
		}},
	}
}

// checkCase changes the evidence. expectedCause is 0 if no fact may explain the result.
type checkCase struct {
	name          string
	change        func(hop *pb.HopEvidence, epoch *pb.EpochEvidence)
	expectedState fact.State
	expectedCause fact.Kind
}

func runCheckCases(t *testing.T, check func(*fact.Set) fact.Result, cases []checkCase) {
	for _, testCase := range cases {
		evidence := makeEvidence()
		testCase.change(evidence.Hops[0], evidence.Epochs[0])
		result := check(fact.NewSet(evidence))
		var cause fact.Kind
		if result.Cause != nil {
			cause = result.Cause.Kind
		}
		if result.State != testCase.expectedState || cause != testCase.expectedCause {
			t.Errorf("%s: state = %d with cause %d, expected %d with cause %d", testCase.name, result.State, cause, testCase.expectedState, testCase.expectedCause)
		}
	}
}

func TestCheckArmed(t *testing.T) {
	check := func(set *fact.Set) fact.Result {
		return set.CheckArmed(set.GetHop("a"), checkedInterval, checkedInterval.Start)
	}
	runCheckCases(t, check, []checkCase{
		{"armed before", func(*pb.HopEvidence, *pb.EpochEvidence) {}, fact.Holds, 0},
		{"armed provably later", func(_ *pb.HopEvidence, e *pb.EpochEvidence) { e.ArmedSince = 10010 * millisecond }, fact.Fails, fact.Unarmed},
		{"armed within the clock's error", func(_ *pb.HopEvidence, e *pb.EpochEvidence) { e.ArmedSince = 9995 * millisecond }, fact.Fails, fact.ClockUncertain},
		{"restarted since the trace began", func(_ *pb.HopEvidence, e *pb.EpochEvidence) {
			e.AgentStartTime, e.ArmedSince = 12000*millisecond, 12000*millisecond
		}, fact.Fails, fact.Restarted},
		{"no answer yet", func(h *pb.HopEvidence, e *pb.EpochEvidence) { h.State, e.Confirmed = pb.ArmState_arming, false }, fact.Pending, 0},
		{"unreachable", func(h *pb.HopEvidence, e *pb.EpochEvidence) { h.State, e.Confirmed = pb.ArmState_unreachable, false }, fact.Pending, fact.Unreachable},
		{"refused", func(h *pb.HopEvidence, e *pb.EpochEvidence) { h.State, e.Confirmed = pb.ArmState_refused, false }, fact.Fails, fact.Refused},
	})
}

func TestCheckRecordsComplete(t *testing.T) {
	addGap := func(gap *pb.Gap) func(*pb.HopEvidence, *pb.EpochEvidence) {
		return func(_ *pb.HopEvidence, e *pb.EpochEvidence) { e.Gaps = []*pb.Gap{gap} }
	}
	check := func(set *fact.Set) fact.Result { return set.CheckRecordsComplete(&set.Epochs[0], checkedInterval) }
	runCheckCases(t, check, []checkCase{
		{"the watermark has passed", func(*pb.HopEvidence, *pb.EpochEvidence) {}, fact.Holds, 0},
		{"no watermark", func(_ *pb.HopEvidence, e *pb.EpochEvidence) { e.Watermark = nil }, fact.Pending, 0},
		{"a watermark within the clock's error", func(_ *pb.HopEvidence, e *pb.EpochEvidence) { e.Watermark.Time = 11005 * millisecond }, fact.Pending, 0},
		{"the epoch has ended without one", func(h *pb.HopEvidence, e *pb.EpochEvidence) { h.CurrentEpoch, e.Watermark = 2, nil }, fact.Fails, 0},
		{"a gap that ended before", addGap(&pb.Gap{RecordCount: 1, LastTime: 9000 * millisecond}), fact.Holds, 0},
		{"a later gap may hold a packet that waited", addGap(&pb.Gap{RecordCount: 1, FirstTime: 15000 * millisecond, LastTime: 15000 * millisecond}), fact.Fails, fact.Overflowed},
		{"unless a watermark lies between", addGap(&pb.Gap{RecordCount: 1, LastTime: 15000 * millisecond, PrecedingWatermarkTime: new(12000 * millisecond)}), fact.Holds, 0},
		{"a gap after the watermark's records", addGap(&pb.Gap{FirstSequence: 10, RecordCount: 1, LastTime: 25000 * millisecond}), fact.Holds, 0},
	})
}
