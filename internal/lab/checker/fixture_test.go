package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	packetCount = 10
	// The times of a fixture, in seconds. The packets are marked a tenth of a second apart.
	submitSecond, armSecond, markSecond, handoverSecond, verdictSecond, releaseSecond, endSecond = 1, 1.5, 2, 5, 9, 10, 100
)

var pathSwitchIDs = []string{"a", "b", "c"}

func at(seconds float64) ledger.Time { return ledger.Time(seconds * float64(time.Second)) }

// state is what happens to every packet of a fixture.
type packetState int

const (
	delivered packetState = iota
	deniedAtB
	droppedAtB
	lostBeforeB
)

// fixture is the history of one trace over the switches a, b and c in which every promise holds.
type fixture struct {
	history.History
	trace     *history.Trace
	verdict   *pb.Verdict
	direction *pb.DirectionResult
	hops      map[string]*ledger.Hop
}

func makeIDs(first, count int) []byte {
	var packetIDs packetset.Set
	for packetID := first; packetID < first+count; packetID++ {
		packetIDs = packetIDs.Add(packetID)
	}
	return packetIDs
}

func newFixture(state packetState) *fixture {
	f := &fixture{hops: map[string]*ledger.Hop{}}
	f.Run = history.Run{TransitBound: time.Second, AttachmentPeriod: 30 * time.Second, EndTime: at(endSecond)}
	f.buildVerdict(state)
	f.trace = &history.Trace{
		Name: "trace", Request: &pb.TraceRequest{PacketCap: packetCount, MarksPerSecond: 10, Deadline: durationpb.New(time.Minute), Directions: pb.Directions_forward_only},
		Flows: []traffic.Flow{{ID: 1, Switch: "a", Pattern: traffic.Steady, PacketsPerSecond: 10, IsCounted: true}},
		Paths: []history.Path{{SwitchIDs: pathSwitchIDs}},
		Calls: []history.Call{
			{Method: history.CreateTrace, Controller: "controller-1", CallTime: at(submitSecond), ReturnTime: at(submitSecond + 0.01), Status: history.StatusOK, TraceID: "id"},
			{Method: history.GetTrace, CallTime: at(verdictSecond - 1), ReturnTime: at(verdictSecond), Status: history.StatusOK, TraceID: "id", VerdictDigest: "final"},
		},
		Final: &pb.Trace{Id: "id", Tag: 7, Verdict: f.verdict, Evidence: &pb.Evidence{}, AttachmentFinished: true},
	}
	f.Traces, f.Listed = []*history.Trace{f.trace}, []history.ListedTrace{{TraceID: "id", Name: "trace", HasVerdict: true}}
	for _, switchID := range pathSwitchIDs {
		f.hops[switchID] = &ledger.Hop{
			Tag: 7, SwitchID: switchID, Collectors: []string{"collector-1"},
			Rules:  []ledger.Rule{{IsLogRule: true, LiveTime: at(armSecond), EndTime: at(releaseSecond)}},
			Epochs: []*ledger.Epoch{{Epoch: 1, ConfirmTime: at(armSecond), Handovers: []ledger.Handover{{Time: at(handoverSecond), WatermarkTime: at(handoverSecond)}}}},
		}
		f.Ledger.Hops = append(f.Ledger.Hops, f.hops[switchID])
	}
	f.hops["a"].Rules = append(f.hops["a"].Rules, ledger.Rule{LiveTime: at(armSecond), EndTime: at(markSecond + 1)})
	for packetID := range packetCount {
		f.sendPacket(packetID, at(markSecond+float64(packetID)/10), state)
	}
	if state != delivered {
		fault := &history.NetworkFault{SwitchID: "b", Fault: vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, Flows: []packet.FlowID{1}}}
		if state == lostBeforeB {
			fault.SwitchID, fault.Fault.OnLink = "a", true
		}
		f.NetworkFaults = append(f.NetworkFaults, fault)
	}
	f.storeAllRecords()
	f.addFlow(1, markSecond, packetCount, ledger.Delivered, pathSwitchIDs...)
	return f
}

func (f *fixture) buildVerdict(state packetState) {
	allIDs := makeIDs(0, packetCount)
	f.direction = &pb.DirectionResult{
		Direction: pb.Direction_forward, Outcome: pb.Outcome_no_loss, MarkedCount: packetCount, DeliveredCount: packetCount,
		PacketGroups: []*pb.PacketGroup{{PacketIds: allIDs, Fate: pb.Fate_delivered}},
		Nodes:        []*pb.PathNode{{SwitchId: "a", ArrivedCount: packetCount, LeftCount: packetCount}, {SwitchId: "b", HopIndex: 1}},
		Edges:        []*pb.PathEdge{{ToNodeIndex: 1, SentCount: packetCount}},
	}
	if state != delivered {
		site := &pb.LossSite{
			Kind: pb.SiteKind_at_hop, SwitchId: "b", PreviousSwitchId: "a", Drop: &pb.Drop{Reason: pb.DropReason_unknown}, PacketCount: packetCount, PacketIds: allIDs,
		}
		f.direction.Outcome, f.direction.DeliveredCount, f.direction.LostCount = pb.Outcome_dropped, 0, packetCount
		f.direction.PacketGroups[0].Fate, f.direction.LossSites = pb.Fate_lost, []*pb.LossSite{site}
		switch state {
		case deniedAtB:
			f.direction.Outcome, site.Drop = pb.Outcome_denied, &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "rule-1"}
		case lostBeforeB:
			site.Kind = pb.SiteKind_before_hop
		}
	}
	f.verdict = &pb.Verdict{Outcome: f.direction.GetOutcome(), Directions: []*pb.DirectionResult{f.direction}}
}

func (f *fixture) sendPacket(packetID int, markTime ledger.Time, state packetState) {
	f.addEvent("a", packetID, markTime, ledger.Detail{Action: ledger.Marked, Peer: "vm/eth0", Epoch: 1})
	f.addEvent("a", packetID, markTime+1, ledger.Detail{Action: ledger.Sent, Peer: "b", Epoch: 1})
	if state == lostBeforeB {
		return
	}
	f.addEvent("b", packetID, markTime+2, ledger.Detail{Action: ledger.Arrived, HopIndex: 1, Peer: "a", Epoch: 1})
	switch state {
	case deniedAtB:
		f.addEvent("b", packetID, markTime+3, ledger.Detail{Action: ledger.Dropped, HopIndex: 1, Reason: pb.DropReason_acl_deny, RuleID: "rule-1", Epoch: 1})
	case droppedAtB:
		f.addEvent("b", packetID, markTime+3, ledger.Detail{Action: ledger.Dropped, HopIndex: 1, Reason: pb.DropReason_unknown})
	default:
		f.addEvent("b", packetID, markTime+3, ledger.Detail{Action: ledger.Sent, HopIndex: 1, Peer: "c", Epoch: 1})
		f.addEvent("c", packetID, markTime+4, ledger.Detail{Action: ledger.Arrived, HopIndex: 2, Peer: "b", Epoch: 1})
		f.addEvent("c", packetID, markTime+5, ledger.Detail{Action: ledger.Delivered, HopIndex: 2, Peer: "peer/eth0", Epoch: 1})
	}
}

// addEvent adds an event, and the handover of its record if it has one.
func (f *fixture) addEvent(switchID string, packetID int, eventTime ledger.Time, detail ledger.Detail) {
	f.hops[switchID].AddEvent(eventTime, mark.PacketID(packetID), detail)
	if epoch := f.getEpoch(switchID); detail.Epoch != 0 {
		kind := detail.Action.GetRecordKind()
		epoch.Records = append(epoch.Records, ledger.Record{HandoverNumber: 1, PacketID: mark.PacketID(packetID), HopIndex: detail.HopIndex, Kind: uint8(kind)})
		epoch.Handovers[0].WatermarkRecordCount++
	}
}

// addFlow counts packetCount packets of flowID that enter at second, pass switchIDs and end with action at the last.
// With the action Arrived, they are lost on the link to the last.
func (f *fixture) addFlow(flowID packet.FlowID, second float64, packetCount uint32, action ledger.Action, switchIDs ...string) {
	add := func(switchID string, action ledger.Action, peer string) {
		counts := &ledger.FlowCounts{FlowPoint: ledger.FlowPoint{FlowID: flowID, SwitchID: switchID, Action: action, Peer: peer}, PeriodLength: vswitch.CountPeriod}
		counts.Add(uint32(time.Duration(at(second))/vswitch.CountPeriod), packetCount)
		f.Ledger.Flows = append(f.Ledger.Flows, counts)
	}
	add(switchIDs[0], ledger.Entered, "")
	for index, switchID := range switchIDs[1:] {
		if add(switchIDs[index], ledger.Sent, switchID); action == ledger.Arrived && index == len(switchIDs)-2 {
			return
		}
		add(switchID, ledger.Arrived, switchIDs[index])
	}
	add(switchIDs[len(switchIDs)-1], action, "")
}

// addUnmarkedLoss counts packetCount forward packets that enter at second and that switchID drops.
func (f *fixture) addUnmarkedLoss(switchID string, second float64, packetCount uint32) {
	f.addFlow(1, second, packetCount, ledger.Dropped, pathSwitchIDs[:slices.Index(pathSwitchIDs, switchID)+1]...)
}

func (f *fixture) storeAllRecords() {
	evidence := f.trace.Final.GetEvidence()
	evidence.Epochs = nil
	for _, switchID := range pathSwitchIDs {
		evidence.Epochs = append(evidence.Epochs, &pb.EpochEvidence{
			SwitchId: switchID, Epoch: 1, Confirmed: true, ClockSamples: []*pb.ClockSample{{}}, Sequences: []*pb.Range{{Count: uint32(len(f.getEpoch(switchID).Records))}},
		})
	}
}

func (f *fixture) getEpoch(switchID string) *ledger.Epoch { return f.hops[switchID].Epochs[0] }

func (f *fixture) getSite() *pb.LossSite { return f.direction.GetLossSites()[0] }

// editDetails applies edit to the details of switchID that have action.
func (f *fixture) editDetails(switchID string, action ledger.Action, edit func(*ledger.Detail)) {
	for index := range f.hops[switchID].Details {
		if detail := &f.hops[switchID].Details[index]; detail.Action == action {
			edit(detail)
		}
	}
}

// delayRecord moves the handover of one record of switchID to after the verdict.
func (f *fixture) delayRecord(switchID string, sequence int) {
	epoch := f.getEpoch(switchID)
	epoch.Handovers = append(epoch.Handovers, ledger.Handover{Time: at(verdictSecond + 1)})
	epoch.Records[sequence].HandoverNumber = uint32(len(epoch.Handovers))
}

// addSecondDriver lets driver 2 subscribe to b at startSecond, and gives it the records from firstSequence on
// and a watermark. Driver 1 has got everything, and driver decidingID made the verdict.
func (f *fixture) addSecondDriver(startSecond float64, firstSequence uint32, decidingID uint64) {
	hop, epoch := f.hops["b"], f.getEpoch("b")
	hop.AddSubscribe(at(submitSecond), "collector-1", 1)
	hop.AddSubscribe(at(startSecond), "collector-2", 2)
	epoch.Handovers[0].Collector, epoch.Handovers[0].EndSequence = "collector-1", uint32(len(epoch.Records))
	second := epoch.Handovers[0]
	second.Collector, second.FirstSequence = "collector-2", firstSequence
	epoch.Handovers, f.trace.Final.Evidence.DriverId = append(epoch.Handovers, second), decidingID
}

// makeInconclusive replaces the verdict by one that proves nothing, for reason at switchID.
func (f *fixture) makeInconclusive(reason pb.InconclusiveReason, switchID string) {
	f.direction = &pb.DirectionResult{Direction: pb.Direction_forward, Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: reason, SwitchId: switchID}}
	f.verdict.Outcome, f.verdict.Reason, f.verdict.Directions = pb.Outcome_inconclusive, reason, []*pb.DirectionResult{f.direction}
}

// citeOutage makes the verdict cite an outage from 2 s to 5 s after the submission. A node with role, which is not the trace's
// collector, waits for a processor for waitSeconds in the 2 s from startSecond.
func (f *fixture) citeOutage(role history.Role, startSecond, waitSeconds float64) {
	f.makeInconclusive(pb.InconclusiveReason_tracer_unavailable, "")
	f.direction.Cause.Period = &pb.Period{Start: durationpb.New(2 * time.Second), End: durationpb.New(5 * time.Second)}
	f.Usage = []history.Usage{
		{Time: at(startSecond), Role: role, Node: "other", CPUWaitSeconds: 10},
		{Time: at(startSecond + 2), Role: role, Node: "other", CPUWaitSeconds: 10 + waitSeconds},
	}
}

// check judges the fixture, in which the digest "final" stands for that of the final verdict.
func (f *fixture) check() (*TraceResult, []Finding) {
	for index := range f.trace.Calls {
		if call := &f.trace.Calls[index]; call.VerdictDigest == "final" {
			call.VerdictDigest = history.DigestVerdict(f.verdict)
		}
	}
	// Judging in parts must find the same as Check, so every case does it.
	result := &Result{Traces: make([]TraceResult, len(f.Traces))}
	for part := (ledger.Part{Count: 3}); part.Index < part.Count; part.Index++ {
		partial := f.History
		partial.Ledger.Hops = slices.DeleteFunc(slices.Clone(f.Ledger.Hops), func(hop *ledger.Hop) bool { return !part.Contains(hop.Tag) })
		result.AddPart(&partial, part)
	}
	return &result.Traces[0], slices.Concat(result.Findings, result.Traces[0].Findings)
}

// gateCase is a change to a fixture. expectedCause is a part of the cause of the finding, or "" if the gate must hold.
type gateCase struct {
	name          string
	packetState   packetState
	change        func(*fixture)
	expectedCause string
}

func runGateCases(t *testing.T, gate Gate, cases []gateCase) {
	t.Helper()
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(testCase.packetState)
			testCase.change(f)
			_, findings := f.check()
			findings = slices.DeleteFunc(findings, func(finding Finding) bool { return finding.Gate != gate })
			if testCase.expectedCause == "" && len(findings) > 0 {
				t.Fatalf("findings = %v, expected none", findings)
			}
			if testCase.expectedCause != "" && (len(findings) == 0 || findings[0].Count < 1 || !strings.Contains(findings[0].Cause, testCase.expectedCause)) {
				t.Fatalf("findings = %v, expected one of %s with %q", findings, gate, testCase.expectedCause)
			}
		})
	}
}
