package proof_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const second = int64(time.Second)

// fixture is one packet that a marks at 10 s and sends to b. The transit bound is 1 s, all clocks agree, and every switch has
// been armed from the start and has reported until 20 s. standby shares a failover group with b.
type fixture struct {
	*pb.Evidence
	a, b, standby *pb.EpochEvidence
	steps         []*pb.Step
}

func newFixture() *fixture {
	f := &fixture{Evidence: &pb.Evidence{FormatVersion: fact.FormatVersion, TransitBound: second, CloseTime: 60 * second}}
	f.a, f.b, f.standby = f.addSwitch("a", 0), f.addSwitch("b", 1), f.addSwitch("standby", 1)
	f.getHop(f.standby).IsHint = true
	f.addStep(0, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vm_port, Peer: "vm/eth0"})
	f.addStep(0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_geneve, Peer: "b"}).MarkCheck = pb.MarkCheck_no_equal_packet_arrived
	return f
}

func (f *fixture) addSwitch(switchID string, groupMask uint32) *pb.EpochEvidence {
	f.Hops = append(f.Hops, &pb.HopEvidence{SwitchId: switchID, State: pb.ArmState_armed, CurrentEpoch: 1, FailoverGroupMask: groupMask})
	f.Epochs = append(f.Epochs, &pb.EpochEvidence{
		SwitchId: switchID, Epoch: 1, Confirmed: true, ClockSamples: []*pb.ClockSample{{}}, CorruptMarksSince: new(int64(0)),
		Watermark: &pb.Watermark{Time: 20 * second, RecordCount: 10},
	})
	return f.Epochs[len(f.Epochs)-1]
}

func (f *fixture) getHop(epoch *pb.EpochEvidence) *pb.HopEvidence {
	for _, hop := range f.Hops {
		if hop.GetSwitchId() == epoch.GetSwitchId() {
			return hop
		}
	}
	return nil
}

// addStep adds a record of the switch with hopIndex, which is also the index of its epoch.
func (f *fixture) addStep(hopIndex uint32, event *pb.Event) *pb.Step {
	event.HopIndex = hopIndex
	f.steps = append(f.steps, &pb.Step{EpochIndex: hopIndex, EventIndex: uint32(len(f.Events)), FirstTime: 10 * second})
	f.Events = append(f.Events, event)
	return f.steps[len(f.steps)-1]
}

func (f *fixture) arriveAtB() {
	f.addStep(1, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_geneve, Peer: "a"})
}

// stopStandby makes the standby unreachable. The echoes of a find b at its address until endTime.
func (f *fixture) stopStandby(startTime, endTime int64) {
	f.Epochs, f.getHop(f.standby).State = f.Epochs[:2], pb.ArmState_unreachable
	f.a.Watermark.AddressPeriods = []*pb.AddressPeriod{{Peer: "b", HolderSwitchId: "b", SilentSwitchId: "standby", ListsUnanswered: true, Start: startTime, End: endTime}}
}

// premiseCase changes one thing. An empty expectedPremise means that the claim is proven.
type premiseCase struct {
	name            string
	change          func(f *fixture)
	expectedPremise proof.PremiseName
	expectedState   fact.State
}

func runPremiseCases(t *testing.T, prepare func(f *fixture), expectedSite proof.Site, cases []premiseCase) {
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture()
			prepare(f)
			testCase.change(f)
			actual := proof.NewProver(f.Evidence).Conclude(f.steps)
			if actual.Missing.Premise != testCase.expectedPremise || actual.Missing.State != testCase.expectedState {
				t.Errorf("missing premise = %q in state %d, expected %q in state %d", actual.Missing.Premise, actual.Missing.State, testCase.expectedPremise, testCase.expectedState)
			}
			if isLost := actual.State == pb.Fate_lost; isLost != (testCase.expectedPremise == "") {
				t.Errorf("fate = %s, expected lost only without a missing premise", actual.State)
			}
			if actual.Site.Kind != expectedSite.Kind || actual.Site.SwitchID != expectedSite.SwitchID {
				t.Errorf("site = %+v, expected %+v", actual.Site, expectedSite)
			}
		})
	}
}

func setMarkCheck(check pb.MarkCheck) func(f *fixture) {
	return func(f *fixture) { f.steps[1].MarkCheck = check }
}

func makeGap(lacksOnlyOutcomes bool) []*pb.Gap {
	return []*pb.Gap{{RecordCount: 1, FirstTime: 10 * second, LastTime: 11 * second, LacksOnlyOutcomes: lacksOnlyOutcomes}}
}

func TestPremisesOfALossOnALink(t *testing.T) {
	runPremiseCases(t, func(*fixture) {}, proof.Site{Kind: pb.SiteKind_before_hop, SwitchID: "b"}, []premiseCase{
		{"all hold", func(*fixture) {}, "", fact.Holds},
		{"the packet left without its mark", func(f *fixture) { f.Events[1].MarkMissing = true }, "SentWithMark", fact.Fails},
		{"the sender has not confirmed its rule", func(f *fixture) { f.a.Confirmed = false }, "Armed", fact.Pending},
		{"the sender's clock is unknown", func(f *fixture) { f.a.ClockSamples = nil }, "ClockRelated", fact.Fails},
		{"the receiver was armed after the leave", func(f *fixture) { f.b.ArmedSince = 10*second + 1 }, "ReceiverArmed", fact.Fails},
		{"the receiver's claim is unconfirmed", setMarkCheck(pb.MarkCheck_claim_awaited), "FlowClaimed", fact.Pending},
		{"the receiver's claim began too late", setMarkCheck(pb.MarkCheck_claim_incomplete), "FlowClaimed", fact.Fails},
		{"the receiver does not read the compact mark", setMarkCheck(pb.MarkCheck_compact_mark_unread), "FlowClaimed", fact.Fails},
		{"an equal arrival waits for the sender's records", setMarkCheck(pb.MarkCheck_sender_awaited), "ArrivalsAttributed", fact.Pending},
		{"an equal arrival may be another packet", setMarkCheck(pb.MarkCheck_arrival_unattributed), "ArrivalsAttributed", fact.Fails},
		{"the watermark is within the transit bound", func(f *fixture) { f.b.Watermark.Time = 11*second - 1 }, "ReceiverRecordsComplete", fact.Pending},
		{"the receiver has a gap", func(f *fixture) { f.b.Gaps = makeGap(false) }, "ReceiverRecordsComplete", fact.Fails},
		{"its gap hides no arrival", func(f *fixture) { f.b.Gaps = makeGap(true) }, "", fact.Holds},
		{"corrupt marks arrived", func(f *fixture) {
			f.b.Watermark.CorruptMarks = []*pb.CorruptMarks{{FirstTime: 10 * second, LastTime: 11 * second}}
		}, "MarksIntact", fact.Fails},
		{"the link is slow", func(f *fixture) {
			f.SlowLinks = []*pb.SlowLink{{FromSwitchId: "a", ToSwitchId: "b", TransitTime: 2 * second}}
		}, "LinkNotSlow", fact.Fails},
		{"the watermark is within the margin", func(f *fixture) { f.b.Watermark.Time = 15*second - 1 }, "MarginPassed", fact.Pending},
		{"the watermark is at the margin", func(f *fixture) { f.b.Watermark.Time = 15 * second }, "", fact.Holds},
		{"the link strips marks", setMarkCheck(pb.MarkCheck_marks_stripped), "NotStripped", fact.Fails},
		{"no ring covers the packet", setMarkCheck(pb.MarkCheck_marks_unchecked), "NotStripped", fact.Fails},
		{"a ring has not answered", setMarkCheck(pb.MarkCheck_fingerprint_awaited), "NotStripped", fact.Pending},
		{"the standby has not reported", func(f *fixture) { f.standby.Watermark.Time = 10 * second }, "OtherReceiversComplete", fact.Pending},
		{"the standby was armed after the leave", func(f *fixture) { f.standby.ArmedSince = 12 * second }, "OtherReceiversComplete", fact.Fails},
		{"the standby answers no echo", func(f *fixture) { f.stopStandby(10*second, 14*second) }, "", fact.Holds},
		{"the echoes began after the leave", func(f *fixture) { f.stopStandby(10*second+1, 20*second) }, "OtherReceiversComplete", fact.Pending},
		{"the echoes ended too soon", func(f *fixture) { f.stopStandby(0, 14*second-1) }, "OtherReceiversComplete", fact.Pending},
	})
}

func TestPremisesOfALoggedDrop(t *testing.T) {
	prepare := func(f *fixture) {
		f.arriveAtB()
		f.addStep(1, &pb.Event{Kind: pb.EventKind_error, Drop: &pb.Drop{Reason: pb.DropReason_no_route}})
	}
	runPremiseCases(t, prepare, proof.Site{Kind: pb.SiteKind_at_hop, SwitchID: "b"}, []premiseCase{
		{"all hold", func(*fixture) {}, "", fact.Holds},
		{"the hop has not confirmed its rule", func(f *fixture) { f.b.Confirmed = false }, "Armed", fact.Pending},
		{"the watermark precedes the arrival", func(f *fixture) { f.b.Watermark.Time = 10*second - 1 }, "WatermarkPassed", fact.Pending},
		{"a gap does not matter", func(f *fixture) { f.b.Gaps = makeGap(false) }, "", fact.Holds},
		{"the arrive is missing", func(f *fixture) { f.steps = append(f.steps[:2], f.steps[3]) }, "ArrivalLogged", fact.Fails},
		{"the leave of the hop before is missing", func(f *fixture) { f.steps = append(f.steps[:1], f.steps[2:]...) }, "PredecessorSent", fact.Fails},
	})
}

func TestPremisesOfASilentDrop(t *testing.T) {
	runPremiseCases(t, (*fixture).arriveAtB, proof.Site{Kind: pb.SiteKind_at_hop, SwitchID: "b"}, []premiseCase{
		{"all hold", func(*fixture) {}, "", fact.Holds},
		{"the hop has not confirmed its rule", func(f *fixture) { f.b.Confirmed = false }, "Armed", fact.Pending},
		{"the watermark precedes the arrival", func(f *fixture) { f.b.Watermark.Time = 10*second - 1 }, "RecordsComplete", fact.Pending},
		{"the epoch ended before its watermark", func(f *fixture) { f.b.Watermark, f.getHop(f.b).CurrentEpoch = nil, 2 }, "RecordsComplete", fact.Fails},
		{"a gap may hide the leave", func(f *fixture) { f.b.Gaps = makeGap(true) }, "RecordsComplete", fact.Fails},
		{"the leave of the hop before is still to come", func(f *fixture) {
			f.steps, f.a.Watermark.Time = append(f.steps[:1], f.steps[2]), 9*second
		}, "PredecessorSent", fact.Pending},
	})
}
