package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (f *fixture) addCall(method history.Method, second float64, status history.Status, traceID, digest string) {
	f.trace.Calls = append(f.trace.Calls,
		history.Call{Method: method, CallTime: at(second), ReturnTime: at(second + 0.01), Status: status, TraceID: traceID, VerdictDigest: digest})
}

func (f *fixture) addCollectorFault(startSecond, endSecond float64) {
	f.NodeFaults = append(f.NodeFaults,
		&history.NodeFault{Span: history.Span{Start: at(startSecond), End: at(endSecond)}, Effect: history.CollectorFault, Node: "collector-1"})
}

func (f *fixture) removeVerdict() { f.trace.Final.Verdict, f.trace.Calls = nil, f.trace.Calls[:1] }

func TestCheckCalls(t *testing.T) {
	runGateCases(t, MissingVerdict, []gateCase{
		{"no verdict", delivered, (*fixture).removeVerdict, "has no verdict"},
		{"trace lost", delivered, func(f *fixture) { f.removeVerdict(); f.trace.Final = nil }, "has no verdict"},
		{"trace not listed", delivered, func(f *fixture) { f.Listed[0].Name = "other" }, "not in the final list"},
		{"trace expired", delivered, func(f *fixture) { f.Listed[0].Name, f.Run.Retention = "other", 98*time.Second }, ""},
		{"trace not listed within its retention", delivered, func(f *fixture) { f.Listed[0].Name, f.Run.Retention = "other", 100*time.Second }, "not in the final list"},
		{"unjudged trace", delivered, func(f *fixture) { f.Unjudged = []history.UnjudgedTrace{{AcknowledgementTime: 1}, {}} }, "1 unjudged traces have no verdict"},
		{"trace refused", delivered, func(f *fixture) { f.removeVerdict(); f.trace.Calls[0].Status, f.Listed = history.StatusRefused, nil }, ""},
	})
	runGateCases(t, ChangedVerdict, []gateCase{
		{"second verdict", delivered, func(f *fixture) { f.addCall(history.GetTrace, 20, history.StatusOK, "id", "other") }, "2 different verdicts"},
		{"verdict withdrawn", delivered, func(f *fixture) { f.trace.Final.Verdict = nil }, "the last read has none"},
	})
	runGateCases(t, DuplicateTrace, []gateCase{
		{"retry creates a trace", delivered, func(f *fixture) { f.addCall(history.CreateTrace, 2, history.StatusOK, "id-2", "") }, "[id id-2]"},
		{"unanswered attempt creates a trace", delivered, func(f *fixture) { f.Listed = append(f.Listed, history.ListedTrace{TraceID: "id-2", Name: "trace"}) }, "[id id-2]"},
		{"tag reused", delivered, func(f *fixture) { f.Traces = append(f.Traces, &history.Trace{Name: "other", Final: f.trace.Final}) }, "share tag 7"},
	})
	runGateCases(t, NotLinearizable, []gateCase{
		{"stale read of the trace", delivered, func(f *fixture) { f.addCall(history.GetTrace, 2, history.StatusNotFound, "id", "") }, "no order"},
		{"stale read of the verdict", delivered, func(f *fixture) { f.addCall(history.GetTrace, 20, history.StatusOK, "id", "") }, "no order"},
		{"read before any submission", delivered, func(f *fixture) { f.addCall(history.GetTrace, 0.5, history.StatusOK, "id", "") }, "no order"},
		{"read concurrent with the verdict", delivered, func(f *fixture) { f.addCall(history.GetTrace, verdictSecond-0.5, history.StatusOK, "id", "") }, ""},
		{"read after an unanswered submission", delivered, func(f *fixture) {
			f.addCall(history.CreateTrace, 0.2, history.StatusUnknown, "", "")
			f.addCall(history.GetTrace, 0.4, history.StatusNotFound, "id", "")
			f.addCall(history.GetTrace, 0.6, history.StatusOK, "id", "")
		}, ""},
	})
}

func TestCheckLimits(t *testing.T) {
	moveMarks := func(count int) func(*fixture) {
		return func(f *fixture) {
			for index := range count {
				f.hops["a"].Events[2*index].Time = at(0.1)
			}
		}
	}
	runGateCases(t, CapViolation, []gateCase{
		{"count", delivered, func(f *fixture) { f.trace.Request.PacketCap-- }, "10 packets were marked, and the cap is 9"},
		{"ID used twice", delivered, func(f *fixture) { f.trace.Request.PacketCap++; f.sendPacket(0, at(4), delivered) }, "share 10 packet IDs"},
		{"rate", delivered, func(f *fixture) { f.trace.Request.MarksPerSecond = 8 }, "the rate is 8"},
		{"burst of two", delivered, moveMarks(2), ""},
		{"burst of three", delivered, moveMarks(3), "marked 3 packets in 0s"},
		{"unknown tag", delivered, func(f *fixture) { f.hops["a"].Tag = 8 }, "which no trace has"},
	})
	runGateCases(t, LeakedRule, []gateCase{
		{"not released", delivered, func(f *fixture) { f.hops["b"].Rules[0].EndTime = 0 }, "at b was still installed"},
		{"release blocked", delivered, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime, f.TracerFaults = 0, []*faults.Fault{{Kind: faults.Partition}}
		}, ""},
		{"not released before a collector's fault after the attachment period", delivered, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime = 0
			f.addCollectorFault(60, 70)
		}, "at b was still installed"},
		{"not expired after a short pause", delivered, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime, f.Run.EndTime = 0, at(200)
			f.NodeFaults = []*history.NodeFault{{Span: history.Span{Start: at(10), End: at(20)}, Effect: history.SwitchPause, Node: "b"}}
		}, "at b was still installed"},
		{"not expired in a pause", delivered, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime, f.Run.EndTime = 0, at(200)
			f.NodeFaults = []*history.NodeFault{{Span: history.Span{Start: at(10)}, Effect: history.SwitchPause, Node: "b"}}
		}, ""},
		{"not expired", delivered, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime, f.TracerFaults, f.Run.EndTime = 0, []*faults.Fault{{Kind: faults.Partition}}, at(200)
		}, "at b was still installed"},
	})
	runGateCases(t, UnmarkedPacketLost, []gateCase{
		{"lost", delivered, func(f *fixture) {
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", UnmarkedEnteredCount: 5, UnmarkedExitedCount: 3}}
		}, "lost 2"},
		{"altered", delivered, func(f *fixture) { f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", AlteredCount: 1}} }, "altered 1"},
	})
}

func TestCheckFindsMisses(t *testing.T) {
	for _, testCase := range []gateCase{
		{"inconclusive", delivered, func(f *fixture) { f.makeInconclusive(pb.InconclusiveReason_hop_restarted, "b") }, "inconclusive: hop_restarted"},
		{"no verdict", delivered, (*fixture).removeVerdict, "no verdict"},
		{"site omitted", lostBeforeB, func(f *fixture) { f.getSite().SwitchId = "c" }, "omits the site"},
		{"short sample", delivered, func(f *fixture) { f.trace.Request.PacketCap = 13 }, "no_loss on 10 packets"},
		{"sample of 80%", delivered, func(f *fixture) { f.trace.Request.PacketCap = 12 }, ""},
		{"short sample with an injected cause", delivered, func(f *fixture) {
			f.trace.Request.PacketCap, f.TracerFaults = 13, []*faults.Fault{{Kind: faults.ReorderRequests}}
		}, ""},
		{"short sample with a fault that cannot cause it", delivered, func(f *fixture) {
			f.trace.Request.PacketCap, f.TracerFaults = 13, []*faults.Fault{{Kind: faults.DuplicateRecords}, {Kind: faults.SkewClock}, {Kind: faults.UseOffload}}
		}, "no_loss on 10 packets"},
	} {
		f := newFixture(testCase.packetState)
		testCase.change(f)
		result, _ := f.check()
		isMiss := testCase.expectedCause != ""
		if !result.Answerable || !strings.Contains(result.Miss, testCase.expectedCause) || (result.Miss != "") != isMiss ||
			(result.Wait == Infinite) != isMiss || (result.Excess == Infinite) != isMiss {
			t.Errorf("%s: result = %+v, expected the miss %q", testCase.name, result, testCase.expectedCause)
		}
	}
}

func TestCheckMeasuresWaitFromTheFirstAttempt(t *testing.T) {
	f := newFixture(delivered)
	f.addCall(history.CreateTrace, 0.5, history.StatusUnknown, "", "")
	result, _ := f.check()
	if result.Wait != 8500*time.Millisecond || result.Excess != result.Wait-result.Reference.Wait || result.Reference.Wait > time.Second ||
		result.AcknowledgementDelay != 510*time.Millisecond {
		t.Errorf("result = %+v, expected a wait of 8.5s, a reference wait of at most 1s and an acknowledgement after 510ms", result)
	}
}

func TestCheckFindsAffectedTraces(t *testing.T) {
	during, after := history.Span{Start: at(3), End: at(4)}, history.Span{Start: at(20)}
	for _, testCase := range []struct {
		fault      history.NodeFault
		isAffected bool
	}{
		{history.NodeFault{Span: during, Effect: history.SwitchPause, Node: "b"}, true},
		{history.NodeFault{Span: during, Effect: history.SwitchPause, Node: "d"}, false},
		{history.NodeFault{Span: after, Effect: history.SwitchPause, Node: "b"}, false},
		{history.NodeFault{Span: during, Effect: history.CollectorFault, Node: "collector-1"}, true},
		{history.NodeFault{Span: during, Effect: history.CollectorFault, Node: "collector-2"}, false},
		{history.NodeFault{Effect: history.ControllerFault, Node: "controller-1"}, true},
		{history.NodeFault{Effect: history.ControllerFault, Node: "controller-2"}, false},
		{history.NodeFault{Span: during, Effect: history.StoreFault, Node: "controller-2"}, true},
	} {
		f := newFixture(delivered)
		f.NodeFaults = []*history.NodeFault{&testCase.fault}
		if result, _ := f.check(); result.Affected != testCase.isAffected {
			t.Errorf("fault %+v: Affected = %t, expected %t", testCase.fault, result.Affected, testCase.isAffected)
		}
	}
}

func TestTimerTracerBlamesLateRecords(t *testing.T) {
	for _, testCase := range []struct {
		packetState    packetState
		lateSwitchID   string
		isWrongVerdict bool
	}{{delivered, "", false}, {lostBeforeB, "", false}, {delivered, "b", false}, {delivered, "c", true}} {
		f := newFixture(testCase.packetState)
		if testCase.lateSwitchID != "" {
			f.getEpoch(testCase.lateSwitchID).Handovers[0].Time = at(handoverSecond + 1.1)
		}
		if result, _ := f.check(); result.TimerTracerWrong != testCase.isWrongVerdict {
			t.Errorf("%+v: TimerTracerWrong = %t", testCase, result.TimerTracerWrong)
		}
	}
}

func TestStreamingTimerTracerIsMisledOnlyByInjectedDelays(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		f := newFixture(delivered)
		f.getEpoch("c").Handovers[0].Time = at(handoverSecond + 1.1)
		if isHeld {
			f.TracerFaults = []*faults.Fault{{Kind: faults.HoldRecords, Switches: []string{"c"}, End: 6 * time.Second}}
		}
		if result, _ := f.check(); !result.TimerTracerWrong || result.StreamingTimerTracerWrong != isHeld {
			t.Errorf("isHeld = %t: TimerTracerWrong = %t and StreamingTimerTracerWrong = %t", isHeld, result.TimerTracerWrong, result.StreamingTimerTracerWrong)
		}
	}
}

// BenchmarkCheck judges one trace of 300 packets over three hops.
func BenchmarkCheck(b *testing.B) {
	f := newFixture(delivered)
	for packetID := packetCount; packetID < 300; packetID++ {
		f.sendPacket(packetID, at(markSecond+float64(packetID)/10), delivered)
	}
	f.storeAllRecords()
	f.trace.Request.PacketCap, f.direction.DeliveredCount, f.direction.PacketGroups[0].PacketIds = 300, 300, makeIDs(0, 300)
	if _, findings := f.check(); len(findings) > 0 {
		b.Fatalf("findings = %v, expected none", findings)
	}
	for b.Loop() {
		Check(&f.History)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(300*6), "ns/event")
}
