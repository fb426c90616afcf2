package checker

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// lossSecond starts a period of the ledger in the middle of a fixture's sample.
const lossSecond = markSecond + 0.25

// makePeriod returns the period between two times of a fixture.
func makePeriod(startSecond, endSecond float64) *pb.Period {
	return &pb.Period{Start: durationpb.New(at(startSecond).Sub(at(submitSecond))), End: durationpb.New(at(endSecond).Sub(at(submitSecond)))}
}

func (f *fixture) addStall(switchID string, start, end time.Duration) {
	f.TracerFaults = append(f.TracerFaults, &faults.Fault{Kind: faults.StallDatapath, Switches: []string{switchID}, Start: start, End: end})
}

// loseShare makes the flow lose lostCount of totalCount packets during the sample, and states coverage in the verdict.
func loseShare(lostCount, totalCount uint32, coverage pb.CountCoverage) func(*fixture) {
	return func(f *fixture) {
		f.addUnmarkedLoss("b", lossSecond, lostCount)
		f.addFlow(1, lossSecond, totalCount-lostCount-packetCount, ledger.Delivered, pathSwitchIDs...)
		f.direction.FlowCounts = &pb.FlowCounts{Coverage: coverage}
	}
}

func TestNoLossMustHoldForTheFlow(t *testing.T) {
	const complete, partial, absent = pb.CountCoverage_counts_complete, pb.CountCoverage_counts_partial, pb.CountCoverage_counts_absent
	loseLater := func(f *fixture) { f.addUnmarkedLoss("b", 4, 5); f.direction.SamplePeriod = makePeriod(markSecond, 7) }
	discloseRestart := func(switchID string, startSecond, endSecond float64) func(*fixture) {
		return func(f *fixture) {
			loseLater(f)
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: switchID, RestartTimes: []ledger.Time{at(startSecond)}}}
			f.direction.Interruptions = []*pb.Interruption{{Reason: pb.InconclusiveReason_hop_restarted, SwitchId: switchID, Period: makePeriod(startSecond, endSecond)}}
		}
	}
	stall := func(f *fixture) {
		f.addStall("a", 3*time.Second, 7*time.Second)
		f.direction.SamplePeriod = makePeriod(markSecond, 8)
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"1% lost", delivered, loseShare(3, 300, complete), "the flow lost 3 of 300"},
		{"under 1% lost", delivered, loseShare(3, 301, complete), ""},
		{"2 packets lost", delivered, loseShare(2, 20, complete), ""},
		{"lost on a link", delivered, func(f *fixture) { f.addFlow(1, lossSecond, 5, ledger.Arrived, "a", "b") }, "the flow lost 5 of 15"},
		{"partial counts, and a sample can miss the loss", delivered, loseShare(60, 100, partial), ""},
		{"absent counts, and a sample cannot miss the loss", delivered, loseShare(61, 100, absent), "the flow lost 61"},
		{"lost after the sample", delivered, func(f *fixture) { f.addUnmarkedLoss("b", 4, 5) }, ""},
		{"lost in a pause of the stated period", delivered, loseLater, "the flow lost 5"},
		{"lost in the stated period during a collector's fault", delivered, func(f *fixture) { loseLater(f); f.addCollectorFault(3, 5) }, "the flow lost 5"},
		{"lost in the window of a short sample", delivered, func(f *fixture) { f.addUnmarkedLoss("b", 4, 5); f.trace.Request.PacketCap++ }, "the flow lost 5"},
		{"lost in a disclosed restart of the last hop", delivered, discloseRestart("c", 3.9, 4.3), ""},
		{"lost in a disclosed restart of a middle hop", delivered, discloseRestart("b", 3.9, 4.3), "the flow lost 5"},
		{"lost outside a disclosed restart", delivered, discloseRestart("c", 5.5, 6), "the flow lost 5"},
		{"invented restart", delivered, func(f *fixture) { discloseRestart("c", 3.9, 4.3)(f); f.Ledger.Switches = nil }, "interruption hop_restarted"},
		{"restart that the headline omits", delivered, func(f *fixture) { discloseRestart("c", 3.9, 4.3)(f); f.trace.Final.Summary = "No loss." }, "omits hop_restarted at c"},
		{"lost packets that the filter excludes", delivered, func(f *fixture) {
			earlierCount := len(f.Ledger.Flows)
			f.addUnmarkedLoss("b", lossSecond, 5)
			for _, counts := range f.Ledger.Flows[earlierCount:] {
				counts.IsFiltered = true
			}
		}, ""},
		{"lost replies that the verdict does not mention", delivered, func(f *fixture) {
			f.trace.Request.Directions = pb.Directions_both_directions
			f.addFlow(packet.FlowID(1).Reply(), lossSecond, 5, ledger.Dropped, "c", "b")
		}, "reply: no_loss, but the flow lost 5"},
		{"stall of a starved thread", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_stalled, "c")
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "c", Stalls: []ledger.Stall{{Start: at(2), End: at(4)}}}}
		}, ""},
		{"stall of a thread that was starved after the verdict", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_stalled, "c")
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "c", Stalls: []ledger.Stall{{Start: at(verdictSecond), End: at(endSecond)}}}}
		}, "is untrue"},
		{"interruption of a switch beside one whose drain was late", delivered, func(f *fixture) {
			f.direction.Interruptions = []*pb.Interruption{{Reason: pb.InconclusiveReason_hop_stalled, SwitchId: "a"}}
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "c", Stalls: []ledger.Stall{{Start: at(2), End: at(3.1)}}}}
		}, "is untrue"},
		{"undisclosed stall", delivered, stall, "first hop a was stalled"},
		{"disclosed stall", delivered, func(f *fixture) {
			stall(f)
			f.direction.Interruptions = []*pb.Interruption{{Reason: pb.InconclusiveReason_hop_stalled, SwitchId: "a"}}
		}, ""},
	})
}

func TestFlowCountsAreLowerBoundsAtTheRightPosition(t *testing.T) {
	// The link from a to b loses 2 of 19 packets, and b loses 7 of the other 17, before the sample begins.
	claim := func(set func(*pb.DirectionResult, *pb.FlowCounts), enteredCount, missingCount uint64) func(*fixture) {
		return func(f *fixture) {
			f.addFlow(1, armSecond, 2, ledger.Arrived, "a", "b")
			f.addUnmarkedLoss("b", armSecond, 7)
			set(f.direction, &pb.FlowCounts{EnteredCount: enteredCount, MissingCount: missingCount})
		}
	}
	reroute := func(f *fixture, switchIDs ...string) {
		f.trace.Paths = append(f.trace.Paths, history.Path{Span: history.Span{Start: at(4)}, SwitchIDs: switchIDs})
		f.addFlow(1, 4, 1, ledger.Delivered, switchIDs...)
	}
	// A capture shows one reordering at b, which may have been on the link before it.
	reorder := func(claimCounts func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			for action, peer := range map[ledger.Action]string{ledger.Displaced: "", ledger.PossiblyDisplaced: "a"} {
				counts := &ledger.FlowCounts{FlowPoint: ledger.FlowPoint{FlowID: 1, SwitchID: "b", Action: action, Peer: peer}, PeriodLength: vswitch.CountPeriod}
				counts.Add(uint32(time.Duration(at(armSecond))/vswitch.CountPeriod), 1)
				f.Ledger.Flows = append(f.Ledger.Flows, counts)
			}
			claimCounts(f)
		}
	}
	onPath := func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.FlowCounts = counts }
	atA := func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.Nodes[0].FlowCounts = counts }
	atB := func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.Nodes[1].FlowCounts = counts }
	onLink := func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.Edges[0].FlowCounts = counts }
	inTimeline := func(direction *pb.DirectionResult, counts *pb.FlowCounts) {
		direction.Timeline = []*pb.TimelinePeriod{{FlowMissingCount: counts.GetMissingCount()}, {FlowMissingCount: 1}}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"path", delivered, claim(onPath, 19, 9), ""},
		{"path, too many missing", delivered, claim(onPath, 19, 10), "the path: missing_count is 10"},
		{"path, too many entered", delivered, claim(onPath, 20, 0), "the path: entered_count is 20"},
		{"hop", delivered, claim(atB, 17, 7), ""},
		{"hop, with the loss of its link", delivered, claim(atB, 17, 8), "of b: missing_count is 8"},
		{"healthy hop", delivered, claim(atA, 19, 1), "of a: missing_count is 1"},
		{"link", delivered, claim(onLink, 19, 2), ""},
		{"link, with the loss of its receiver", delivered, claim(onLink, 19, 3), "from a to b: missing_count is 3"},
		{"path that changes and keeps its exit", delivered, func(f *fixture) { claim(onPath, 19, 10)(f); reroute(f, "a", "d", "c") }, "the path: missing_count is 10"},
		{"path that changes its exit", delivered, func(f *fixture) { claim(onPath, 19, 10)(f); reroute(f, "a", "d") }, "the path: missing_count is 10"},
		{"one reordering excuses one packet at its hop", delivered, reorder(claim(atB, 17, 8)), ""},
		{"or one on the link before it", delivered, reorder(claim(onLink, 19, 3)), ""},
		{"and one on the path", delivered, reorder(claim(onPath, 19, 10)), ""},
		{"but not two on the path", delivered, reorder(claim(onPath, 19, 11)), "the path: missing_count is 11"},
		{"nor one at an earlier hop", delivered, reorder(claim(atA, 19, 1)), "of a: missing_count is 1"},
		{"timeline", delivered, claim(inTimeline, 0, 9), "the timeline: missing_count is 10"},
	})
}

func TestUnsampledLossMustBeWhereItIsSaidToBe(t *testing.T) {
	for _, test := range []struct {
		name, fromID, toID string
		lostCount          uint32
		isWrong, isMiss    bool
	}{
		{name: "2.9% at the hop", toID: "b", lostCount: 29},
		{name: "3% at the hop", toID: "b", lostCount: 30, isMiss: true},
		{name: "another hop", toID: "c", lostCount: 29, isWrong: true, isMiss: true},
		{name: "the link before the hop", fromID: "a", toID: "b", lostCount: 29, isWrong: true, isMiss: true},
		{name: "between the neighbors of the hop", fromID: "a", toID: "c", lostCount: 29},
		{name: "no position", lostCount: 29, isMiss: true},
	} {
		f := newFixture(delivered)
		f.makeInconclusive(pb.InconclusiveReason_unsampled_loss, test.toID)
		f.direction.Cause.LastSeenSwitchId = test.fromID
		loseShare(test.lostCount, 1000, pb.CountCoverage_counts_complete)(f)
		if result, findings := f.check(); (len(findings) > 0) != test.isWrong || (result.Miss != "") != test.isMiss {
			t.Errorf("%s: findings = %v and miss = %q, expected wrong = %t and miss = %t", test.name, findings, result.Miss, test.isWrong, test.isMiss)
		}
	}
}

func TestNoTrafficMustHoldForTheFlow(t *testing.T) {
	// The forward sampler is live for its whole window of 5 s, and the flow's schedule is empty.
	watchForward := func(f *fixture) {
		f.makeInconclusive(pb.InconclusiveReason_no_traffic, "a")
		f.hops["a"].Events, f.hops["a"].Rules[1].EndTime, f.Ledger.Flows = nil, at(armSecond+5), nil
		f.trace.Flows[0].Pattern, f.trace.Request.Window = traffic.Idle, durationpb.New(5*time.Second)
	}
	watchReplies := func(startSecond, endSecond, replySecond float64) func(*fixture) {
		return func(f *fixture) {
			f.verdict.Directions = append(f.verdict.Directions, &pb.DirectionResult{
				Direction: pb.Direction_reply, Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic},
			})
			f.hops["c"].Rules = append(f.hops["c"].Rules, ledger.Rule{LiveTime: at(startSecond), EndTime: at(endSecond)})
			f.addFlow(packet.FlowID(1).Reply(), replySecond, 1, ledger.Dropped, "c", "b")
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"idle", delivered, watchForward, ""},
		{"a guest that is behind its schedule", delivered, func(f *fixture) { watchForward(f); f.trace.Flows[0].Pattern = traffic.Steady }, ""},
		{"a scheduled packet of a flow without counts", delivered, func(f *fixture) {
			watchForward(f)
			f.trace.Flows[0].Pattern, f.trace.Flows[0].IsCounted = traffic.Steady, false
		}, "is untrue"},
		{"a packet in the window", delivered, func(f *fixture) { watchForward(f); f.addUnmarkedLoss("a", 4, 1) }, "is untrue"},
		{"a packet before the window", delivered, func(f *fixture) { watchForward(f); f.addUnmarkedLoss("a", 1.25, 1) }, ""},
		{"a packet after a window that was cut short", delivered, func(f *fixture) {
			watchForward(f)
			f.hops["a"].Rules[1].EndTime = at(3)
			f.addUnmarkedLoss("a", 4, 1)
		}, "is untrue"},
		{"stalled first hop", delivered, func(f *fixture) { watchForward(f); f.addStall("a", 0, 4*time.Second) }, "is untrue"},
		{"stalled middle hop", delivered, func(f *fixture) { watchForward(f); f.addStall("b", 0, 4*time.Second) }, ""},
		{"a reply while its first hop watched", delivered, watchReplies(3, 6, 5), "is untrue"},
		{"a reply before its first hop watched", delivered, watchReplies(3, 6, 2.25), ""},
		{"a reply just after a short watch", delivered, watchReplies(3, 3.1, 3.5), "is untrue"},
		{"a reply just before a watch that the verdict cut short", delivered, watchReplies(verdictSecond-0.1, verdictSecond, verdictSecond-0.5), "is untrue"},
		{"a reply of another connection of a wildcard", delivered, func(f *fixture) {
			watchReplies(3, 6, 5)(f)
			f.trace.Flows[0].SourcePortCount = 40
		}, "is untrue"},
		{"replies that no hop watched for", delivered, watchReplies(0, 6, 2.25), "is untrue"},
	})
}

func TestTheLargestGroupDecides(t *testing.T) {
	addUnproven := func(packetCount uint32, outcome pb.Outcome, headline, nextStep string) func(*fixture) {
		return func(f *fixture) {
			cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "c", LastSeenSwitchId: "b", PacketCount: packetCount}
			f.TracerFaults = []*faults.Fault{{Kind: faults.Partition, Switches: []string{"c"}}}
			f.direction.Uncertainties, f.direction.Cause, f.direction.Outcome, f.verdict.Outcome = []*pb.Uncertainty{cause}, cause, outcome, outcome
			f.trace.Final.Summary, f.trace.Final.NextStep = headline, nextStep
		}
	}
	const dropped, inconclusive = pb.Outcome_dropped, pb.Outcome_inconclusive
	addLead := func(what, where, action string) func(*fixture) {
		return func(f *fixture) {
			addUnproven(11, dropped, "c did not answer.", "Check c.")(f)
			f.trace.Final.Lead = &pb.Lead{What: what, Where: where, Action: action, Customer: "We are investigating."}
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"the lead has the unproven group", droppedAtB, addLead("11 of 21 are unproven.", "At c.", "Check c."), ""},
		{"the lead's location omits it", droppedAtB, addLead("11 of 21 are unproven.", "At b.", "Check c."), "the lead's location"},
		{"the lead's action omits it", droppedAtB, addLead("11 of 21 are unproven.", "At c.", "Inspect b."), "the lead's action"},
		{"the lead has two figures", droppedAtB, addLead("11 of 21 are unproven, and 3% lost.", "At c.", "Check c."), "2 figures"},
		{"the lead has a long line", droppedAtB, addLead(strings.Repeat("Lost. ", 25)+"Lost.", "At c.", "Check c."), "26 words"},
		{"the lead lacks a line", droppedAtB, addLead("", "At c.", "Check c."), "0 words"},
		{"the site is largest", droppedAtB, addUnproven(9, dropped, "Dropped at b.", "Inspect b: it lost them."), ""},
		{"the next step names the rule", deniedAtB, addUnproven(9, pb.Outcome_denied, "Denied at b.", "Change rule-1."), ""},
		{"the headline omits the site", droppedAtB, addUnproven(9, dropped, "c did not answer.", "Inspect b."), "the headline"},
		{"the headline omits the unproven group", droppedAtB, addUnproven(11, dropped, "Dropped at b.", "Check c."), "the headline"},
		{"the next step omits it", droppedAtB, addUnproven(11, dropped, "c did not answer.", "Inspect b."), "the next step"},
		{"a longer name", droppedAtB, addUnproven(11, dropped, "c-1 did not answer.", "Check c."), "the headline"},
		{"a tenth is proven", droppedAtB, addUnproven(100, dropped, "c did not answer.", "Check c."), ""},
		{"a tenth is proven, inconclusive", droppedAtB, addUnproven(100, inconclusive, "c did not answer.", "Check c."), "not that of the largest"},
		{"under a tenth is proven", droppedAtB, addUnproven(101, dropped, "c did not answer.", "Check c."), "one group of 101 is unproven"},
		{"under a tenth is proven, inconclusive", droppedAtB, addUnproven(101, inconclusive, "c did not answer.", "Check c."), ""},
	})
}

func TestReorderingExcusesCompleteCountsOnlyAtTheirEnds(t *testing.T) {
	var cases []gateCase
	for position, setCounts := range map[string]func(*pb.DirectionResult, *pb.FlowCounts){
		"path": func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.FlowCounts = counts },
		"hop":  func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.Nodes[1].FlowCounts = counts },
		"link": func(direction *pb.DirectionResult, counts *pb.FlowCounts) { direction.Edges[0].FlowCounts = counts },
	} {
		// The marks run from 2 s to 8 s. A packet that entered at second is displaced in b, and one on the link before it.
		displace := func(second float64, coverage pb.CountCoverage) func(*fixture) {
			return func(f *fixture) {
				f.sendPacket(packetCount, at(8), delivered)
				f.direction.PacketGroups[0].PacketIds = makeIDs(0, packetCount+1)
				for _, peer := range []string{"", "a"} {
					counts := &ledger.FlowCounts{FlowPoint: ledger.FlowPoint{FlowID: 1, SwitchID: "b", Action: ledger.Displaced, Peer: peer}, PeriodLength: vswitch.CountPeriod}
					counts.Add(uint32(time.Duration(at(second))/vswitch.CountPeriod), 1)
					f.Ledger.Flows = append(f.Ledger.Flows, counts)
				}
				setCounts(f.direction, &pb.FlowCounts{Coverage: coverage, EnteredCount: packetCount, MissingCount: 1})
			}
		}
		cases = append(cases,
			gateCase{position + ", at the first mark", delivered, displace(2, pb.CountCoverage_counts_complete), ""},
			gateCase{position + ", at the last mark", delivered, displace(7.75, pb.CountCoverage_counts_complete), ""},
			gateCase{position + ", in between", delivered, displace(5, pb.CountCoverage_counts_complete), "missing_count is 1"},
			gateCase{position + ", in between with partial counts", delivered, displace(5, pb.CountCoverage_counts_partial), ""})
	}
	runGateCases(t, WrongVerdict, cases)
}

func TestAnOutageOfTheTracerAccusesNoSwitch(t *testing.T) {
	var cases []gateCase
	for _, reason := range []pb.InconclusiveReason{pb.InconclusiveReason_hop_unreachable, pb.InconclusiveReason_hop_not_armed, pb.InconclusiveReason_records_incomplete} {
		// The collector fails before it has subscribed to b, which has a standing rule.
		failCollector := func(f *fixture) {
			f.makeInconclusive(reason, "b")
			f.addCollectorFault(submitSecond, verdictSecond)
			f.hops["b"].Rules, f.hops["b"].Epochs, f.hops["b"].Collectors = nil, nil, nil
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", StandingRules: []ledger.Rule{{LiveTime: 1}}}}
		}
		cases = append(cases, gateCase{reason.String(), delivered, failCollector, "is untrue"},
			gateCase{reason.String() + " at a switch that is cut off too", delivered, func(f *fixture) {
				failCollector(f)
				f.TracerFaults = []*faults.Fault{{Kind: faults.Partition, Switches: []string{"b"}}}
			}, ""})
	}
	runGateCases(t, WrongVerdict, append(cases, gateCase{"mark_lost on a link that recovers", lostBeforeB, func(f *fixture) {
		f.makeInconclusive(pb.InconclusiveReason_mark_lost, "b")
		f.hops["b"].Rules = append(f.hops["b"].Rules, ledger.Rule{IsCountRule: true, LiveTime: at(3), EndTime: at(releaseSecond)})
		f.NetworkFaults[0].Span = history.Span{End: at(3)}
	}, "is untrue"}))
}

func TestALinkIsNotBlamedForPacketsThatAStandbyReceived(t *testing.T) {
	f := newFixture(lostBeforeB)
	f.hops["standby"] = &ledger.Hop{Tag: 7, SwitchID: "standby", Epochs: []*ledger.Epoch{{}}}
	f.Ledger.Hops = append(f.Ledger.Hops, f.hops["standby"])
	f.editDetails("a", ledger.Sent, func(detail *ledger.Detail) { detail.Receiver = "standby" })
	f.addEvent("standby", 0, at(markSecond)+2, ledger.Detail{Action: ledger.Arrived, HopIndex: 1, Peer: "a"})
	if _, findings := f.check(); len(findings) == 0 || !strings.Contains(findings[0].Cause, "packet 0: it was not lost there") {
		t.Errorf("findings = %v, expected that packet 0 was not lost", findings)
	}
}
