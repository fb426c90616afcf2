package reference

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const submitTime = 10 * time.Second

// newHistory returns a trace of 100 packets at 10 marks/s over a, b and c. Arming takes 2 s and records take 0.5 s, so
// marking lasts from 12 s to 21.9 s and the wait is 12.4 s.
func newHistory() *history.History {
	return &history.History{
		Run: history.Run{
			TransitBound: time.Second,
			Baseline:     faults.Baseline{ArmingDelay: faults.Delay{P50: 2 * time.Second}, RecordDelay: faults.Delay{P50: 500 * time.Millisecond}},
		},
		Traces: []*history.Trace{{
			Request: &pb.TraceRequest{PacketCap: 100, MarksPerSecond: 10, Window: durationpb.New(20 * time.Second), Deadline: durationpb.New(100 * time.Second)},
			Flows:   []traffic.Flow{{ID: 1, Pattern: traffic.Steady, PacketsPerSecond: 1000}},
			Paths:   []history.Path{{SwitchIDs: []string{"a", "b", "c"}}},
		}},
	}
}

type change func(*history.History)

func addNetworkFault(switchID string, fault vswitch.Fault) change {
	return func(h *history.History) {
		h.NetworkFaults = append(h.NetworkFaults, &history.NetworkFault{SwitchID: switchID, Fault: fault})
	}
}

func addTracerFault(switchID string, kind faults.Kind, startSecond, endSecond time.Duration) change {
	return func(h *history.History) {
		h.TracerFaults = append(h.TracerFaults, &faults.Fault{Kind: kind, Switches: []string{switchID}, Start: startSecond * time.Second, End: endSecond * time.Second})
	}
}

// addCompetitor slows the flow to one packet a second, and adds a second trace of it whose submission has status.
func addCompetitor(marksPerSecond float64, status history.Status) change {
	return func(h *history.History) {
		first := h.Traces[0]
		first.Flows[0].PacketsPerSecond = 1
		first.Calls = []history.Call{{Method: history.CreateTrace, CallTime: ledger.Time(submitTime), Status: history.StatusOK}}
		h.Traces = append(h.Traces, &history.Trace{
			Request: &pb.TraceRequest{MarksPerSecond: marksPerSecond}, Flows: first.Flows,
			Calls: []history.Call{{Method: history.CreateTrace, CallTime: ledger.Time(submitTime), Status: status}},
		})
	}
}

// stopNodes takes nodes down, in a cluster of 3 controllers and 2 collectors.
func stopNodes(effect history.Effect, startSecond, endSecond time.Duration, nodes ...string) change {
	return func(h *history.History) {
		h.Run.ControllerCount, h.Run.CollectorCount = 3, 2
		for _, node := range nodes {
			span := history.Span{Start: ledger.Time(startSecond * time.Second), End: ledger.Time(endSecond * time.Second)}
			h.NodeFaults = append(h.NodeFaults, &history.NodeFault{Span: span, Effect: effect, Node: node, IsDown: true})
		}
	}
}

func slowSampleRules(switchID string) change {
	return func(h *history.History) {
		h.TracerFaults = []*faults.Fault{{Kind: faults.SlowArming, Switches: []string{switchID}, SampleRulesOnly: true, Delay: faults.Delay{P50: 3 * time.Second}}}
	}
}

func calculate(changes []change) Result {
	h := newHistory()
	for _, apply := range changes {
		apply(h)
	}
	return Calculate(history.NewIndex(h), h.Traces[0], ledger.Time(submitTime))
}

var (
	dropAtB  = addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1})
	dropToB  = addNetworkFault("a", vswitch.Fault{Kind: vswitch.FaultDrop, OnLink: true, Probability: 0.3})
	siteAtB  = Site{SwitchID: "b"}
	siteToB  = Site{SwitchID: "b", PreviousSwitchID: "a"}
	setReply = func(h *history.History) {
		h.Traces[0].Flows[0].Reply = true
		h.Traces[0].Paths = append(h.Traces[0].Paths, history.Path{Reply: true, SwitchIDs: []string{"c", "b", "a"}})
	}
)

func TestCalculateAnswerableTraces(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		changes             []change
		expectedWaitSeconds float64
		expectedMarkCount   int
		expectedLostCounts  map[Site]float64
	}{
		{"healthy", nil, 12.4, 100, nil},
		{"drop in a hop needs no transit bound", []change{dropAtB}, 12.4, 100, map[Site]float64{siteAtB: 100}},
		{"loss on a link pays the transit bound", []change{dropToB}, 13.4, 100, map[Site]float64{siteToB: 30}},
		{"two sites", []change{dropToB, dropAtB}, 13.4, 100, map[Site]float64{siteToB: 30, siteAtB: 70}},
		{"fault of another size", []change{addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, MinSize: 1000})}, 12.4, 100, nil},
		{"delay in a hop", []change{addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDelay, Probability: 1, Delay: 5 * time.Second})}, 17.4, 100, nil},
		{"sparse flow runs to the window", []change{func(h *history.History) { h.Traces[0].Flows[0].PacketsPerSecond = 1 }}, 22.5, 20, nil},
		{"probes", []change{func(h *history.History) { h.Traces[0].Flows[0].Pattern, h.Traces[0].Request.Probe = traffic.Idle, true }}, 12.4, 100, nil},
		{"replies share the cap", []change{setReply}, 7.4, 50, nil},
		{"no replies to dropped requests", []change{setReply, dropAtB}, 12.4, 100, map[Site]float64{siteAtB: 100}},
		{"held records", []change{addTracerFault("c", faults.HoldRecords, 15, 50)}, 40.5, 100, nil},
		{"refusal that ends", []change{addTracerFault("b", faults.RefuseArming, 0, 20)}, 22.4, 100, nil},
		{"restart in the middle of a healthy path", []change{addTracerFault("b", faults.RestartAgent, 15, 0)}, 12.4, 100, nil},
		{"restart of the hop that drops", []change{dropAtB, addTracerFault("b", faults.RestartAgent, 15, 0)}, 12.4, 100, map[Site]float64{siteAtB: 75}},
		{"dead hop that no packet reaches", []change{dropAtB, addTracerFault("c", faults.StopSwitch, 0, 0)}, 12.4, 100, map[Site]float64{siteAtB: 100}},
		{"two traces share a slow flow", []change{addCompetitor(10, history.StatusOK)}, 22.5, 10, nil},
		{"a slow trace takes only its rate", []change{addCompetitor(0.25, history.StatusOK)}, 22.5, 15, nil},
		{"a refused trace takes nothing", []change{addCompetitor(10, history.StatusRefused)}, 22.5, 20, nil},
		{"the standing rule does not matter", []change{func(h *history.History) {
			h.Run.ArmAhead, h.TracerFaults = true, []*faults.Fault{{Kind: faults.RefuseArming, StandingRuleOnly: true}}
			h.Traces[0].Final = &pb.Trace{Tag: 7}
		}}, 12.4, 100, nil},
		{"one collector is down", []change{stopNodes(history.CollectorFault, 15, 25, "1")}, 12.4, 100, nil},
		{"both collectors are down", []change{stopNodes(history.CollectorFault, 15, 25, "1"), stopNodes(history.CollectorFault, 18, 30, "2")}, 19.4, 100, nil},
		{"one controller is down", []change{stopNodes(history.StoreFault, 5, 15, "1")}, 12.4, 100, nil},
		{"no quorum at the submission", []change{stopNodes(history.StoreFault, 5, 15, "1", "2")}, 17.4, 100, nil},
		{"no quorum after the conclusion", []change{stopNodes(history.StoreFault, 23, 40, "1", "2")}, 12.4, 100, nil},
		{"unreachable for 59 s", []change{addTracerFault("b", faults.Partition, 0, 59)}, 61.4, 100, nil},
		{"short stall of the first hop", []change{addTracerFault("a", faults.StallDatapath, 12, 15)}, 15.3, 100, nil},
		{"loss that counts answer", []change{addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 0.02})}, 12.4, 100, map[Site]float64{siteAtB: 2}},
		{"loss of a flow that is sampled whole", []change{
			addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 0.05}), func(h *history.History) { h.Traces[0].Flows[0].PacketsPerSecond = 1 },
		}, 22.5, 20, map[Site]float64{siteAtB: 1}},
		{"every tenth packet", []change{addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, PacketInterval: 10})}, 12.4, 100, map[Site]float64{siteAtB: 10}},
		{"the first marks", []change{addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, MarkCount: 5})}, 12.4, 100, map[Site]float64{siteAtB: 5}},
		{"slow sample rule of a middle hop", []change{slowSampleRules("b")}, 12.4, 100, nil},
		{"slow sample rule of the first hop", []change{slowSampleRules("a")}, 15.4, 100, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			result := calculate(testCase.changes)
			if !result.Answerable || math.Abs(result.Wait.Seconds()-testCase.expectedWaitSeconds) > 0.01 ||
				result.ForwardMarkCount != testCase.expectedMarkCount || len(result.LostCounts) != len(testCase.expectedLostCounts) {
				t.Fatalf("result = %+v, expected %+v", result, testCase)
			}
			for site, expectedCount := range testCase.expectedLostCounts {
				if math.Abs(result.LostCounts[site]-expectedCount) > 0.01 {
					t.Errorf("LostCounts[%+v] = %g, expected %g", site, result.LostCounts[site], expectedCount)
				}
			}
			if expected := testCase.expectedLostCounts[siteAtB] == 100; result.IsTotalLoss != expected {
				t.Errorf("IsTotalLoss = %t, expected %t", result.IsTotalLoss, expected)
			}
		})
	}
}

func TestCalculateGetsDeliveriesFromTheRecordFile(t *testing.T) {
	for _, keepsRecords := range []bool{false, true} {
		result := calculate([]change{
			addTracerFault("c", faults.RestartAgent, 30, 0), addTracerFault("c", faults.HoldRecords, 15, 50),
			func(h *history.History) { h.TracerFaults[0].KeepsRecords = keepsRecords },
		})
		if result.Answerable != keepsRecords || keepsRecords && math.Abs(result.Wait.Seconds()-40.5) > 0.01 {
			t.Errorf("result = %+v with KeepsRecords %t, expected an answer after 40.5 s only with it", result, keepsRecords)
		}
	}
}

func TestCalculateUnanswerableTraces(t *testing.T) {
	for expectedObstacle, changes := range map[string][]change{
		"no packet matches":                 {func(h *history.History) { h.Traces[0].Flows[0].Pattern = traffic.Idle }},
		"a is stalled":                      {addTracerFault("a", faults.StallDatapath, 15, 21)},
		"the sample is too small":           {addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 0.05})},
		"b is dead":                         {addTracerFault("b", faults.Partition, 0, 60)},
		"too close to the deadline":         {stopNodes(history.CollectorFault, 15, 80, "1", "2")},
		"c cannot be armed":                 {addTracerFault("c", faults.StopAgent, 0, 0)},
		"b cannot be armed":                 {addTracerFault("b", faults.RefuseArming, 0, 0)},
		"c does not report a delivery":      {addTracerFault("c", faults.RestartAgent, 15, 0)},
		"a does not report which packets":   {addTracerFault("a", faults.RestartAgent, 15, 0)},
		"b cannot prove a loss":             {addTracerFault("b", faults.StopSwitch, 15, 16)},
		"a or its link loses the mark":      {addNetworkFault("a", vswitch.Fault{Kind: vswitch.FaultStripMark, OnLink: true, Probability: 1})},
		"b or its link loses the mark":      {addTracerFault("b", faults.StopAgent, 15, 16)},
		"c does not report":                 {addTracerFault("c", faults.HoldRecords, 15, 85)},
		"the inventory does not name":       {func(h *history.History) { h.Traces[0].StaleInventory = true }},
		"a loses the NIC before the sample": {func(h *history.History) { h.Traces[0].Paths[0].End = ledger.Time(15 * time.Second) }},
	} {
		if result := calculate(changes); result.Answerable || !strings.Contains(result.Obstacle, expectedObstacle) {
			t.Errorf("result = %+v, expected the obstacle %q", result, expectedObstacle)
		}
	}
}

func TestCompactMarkIsAnswerableUnlessItsLegRemovesIt(t *testing.T) {
	damageLink := func(switchID string, kind vswitch.FaultKind) change {
		return addNetworkFault(switchID, vswitch.Fault{Kind: kind, OnLink: true, Probability: 1})
	}
	for _, test := range []struct {
		name         string
		change       change
		isAnswerable bool
	}{
		{"healthy", func(*history.History) {}, true},
		{"loss on the compact leg", damageLink("b", vswitch.FaultDrop), true},
		{"TTL reset before the compact leg", damageLink("a", vswitch.FaultResetTTL), true},
		{"TTL reset on the compact leg", damageLink("b", vswitch.FaultResetTTL), false},
		{"corruption before the compact leg", damageLink("a", vswitch.FaultCorruptMark), false},
		{"corruption on the compact leg", damageLink("b", vswitch.FaultCorruptMark), true},
		{"stripped compact mark", damageLink("b", vswitch.FaultStripMark), false},
		{"old agent before the compact leg", addTracerFault("a", faults.OmitCompactMarks, 0, 0), true},
		{"old sender", addTracerFault("b", faults.OmitCompactMarks, 0, 0), false},
		{"old receiver", addTracerFault("c", faults.OmitCapabilities, 0, 0), false},
		{"probes", func(h *history.History) { h.Traces[0].Request.Probe = true }, false},
	} {
		result := calculate([]change{func(h *history.History) { h.Traces[0].Paths[0].CompactAfter = "b" }, test.change})
		if result.Answerable != test.isAnswerable {
			t.Errorf("%s: result = %+v, expected Answerable %t", test.name, result, test.isAnswerable)
		}
	}
}

func TestCalculateNamesTheDeadSwitchThatATraceNeeds(t *testing.T) {
	for _, test := range []struct {
		name             string
		changes          []change
		expectedSwitchID string
	}{
		{"dead from the start", []change{addTracerFault("b", faults.StopSwitch, 5, 0)}, "b"},
		{"dies during the sample", []change{addTracerFault("c", faults.StopSwitch, 15, 0)}, "c"},
		{"first hop dies during the sample", []change{addTracerFault("a", faults.StopSwitch, 15, 0)}, "a"},
		{"first hop dies after the sample", []change{addTracerFault("a", faults.StopSwitch, 30, 0)}, ""},
		{"dies after the sample", []change{addTracerFault("c", faults.StopSwitch, 30, 0)}, ""},
		{"behind a total loss", []change{dropAtB, addTracerFault("c", faults.StopSwitch, 5, 0)}, ""},
	} {
		result := calculate(test.changes)
		if result.DeadSwitchID != test.expectedSwitchID || result.Answerable != (test.expectedSwitchID == "") || (result.DeadTime == 0) != result.Answerable {
			t.Errorf("%s: result = %+v, expected the dead switch %q", test.name, result, test.expectedSwitchID)
		}
	}
}

func TestCalculateSamplesUniformly(t *testing.T) {
	// A loss of 30 ms in every 100 ms is in phase with the slots of the rate limit.
	periodicLoss := func(h *history.History) {
		for start := 12030 * time.Millisecond; start < 23*time.Second; start += 100 * time.Millisecond {
			addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1})(h)
			h.NetworkFaults[len(h.NetworkFaults)-1].Span = history.Span{Start: ledger.Time(start), End: ledger.Time(start + 30*time.Millisecond)}
		}
	}
	// The queue could serve the mean rate, but takes only 12 packets of each burst of 40.
	burstLoss := func(h *history.History) {
		h.Traces[0].Flows[0].Pattern, h.Traces[0].Flows[0].BurstSize = traffic.Burst, 40
		limit := vswitch.QueueLimit{Capacity: 11, PacketsPerSecond: 2000}
		addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultExhaustQueue, Queue: pb.Queue_transmit, QueueLimit: limit, Probability: 1})(h)
	}
	filterSmallPackets := func(h *history.History) {
		h.Traces[0].Flows[0].Sizes, h.Traces[0].Flows[0].Filter.MinSize = []traffic.SizeRange{{Minimum: 100}, {Minimum: 1000}}, 500
		addNetworkFault("b", vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, MinSize: 500})(h)
	}
	for expectedCount, apply := range map[float64]change{30: periodicLoss, 70: burstLoss, 100: filterSmallPackets} {
		if result := calculate([]change{apply}); math.Abs(result.LostCounts[siteAtB]-expectedCount) > 10 || !result.IsLossy {
			t.Errorf("result = %+v, expected a lossy one with about %g packets lost at b", result, expectedCount)
		}
	}
}
