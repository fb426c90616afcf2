package checker

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	for _, state := range []packetState{delivered, deniedAtB, droppedAtB, lostBeforeB} {
		if result, findings := newFixture(state).check(); len(findings) > 0 || !result.Answerable || result.Miss != "" || result.Affected {
			t.Errorf("state %d: findings = %v and result = %+v, expected an unaffected, answered trace without findings", state, findings, result)
		}
	}
}

func TestCheckRejectsUntrueClaims(t *testing.T) {
	const notLost = "not lost there"
	runGateCases(t, WrongVerdict, []gateCase{
		{"healthy hop", droppedAtB, func(f *fixture) { f.getSite().SwitchId = "c" }, notLost},
		{"link for a hop", droppedAtB, func(f *fixture) { f.getSite().Kind = pb.SiteKind_before_hop }, notLost},
		{"hop for a link", lostBeforeB, func(f *fixture) { f.getSite().Kind = pb.SiteKind_at_hop }, notLost},
		{"other link", lostBeforeB, func(f *fixture) { f.getSite().PreviousSwitchId = "c" }, notLost},
		{"other sender", droppedAtB, func(f *fixture) { f.getSite().PreviousSwitchId = "c" }, "did not come from c"},
		{"other rule", deniedAtB, func(f *fixture) { f.getSite().Drop.RuleId = "rule-2" }, notLost},
		{"invented reason", droppedAtB, func(f *fixture) { f.getSite().Drop.Reason = pb.DropReason_no_route }, notLost},
		{"logged reason omitted", deniedAtB, func(f *fixture) { f.getSite().Drop = &pb.Drop{Reason: pb.DropReason_unknown} }, notLost},
		{"count above the bitmap", droppedAtB, func(f *fixture) { f.getSite().PacketCount++ }, "packet_count is 11"},
		{"unmarked ID", droppedAtB, func(f *fixture) { f.getSite().PacketIds = makeIDs(1, packetCount) }, "packet 10 was not marked"},
		{"other direction", droppedAtB, func(f *fixture) { f.editDetails("a", ledger.Marked, func(d *ledger.Detail) { d.Reply = true }) }, "not marked in this direction"},
		{"healthy NIC", lostBeforeB, func(f *fixture) { f.getSite().ReceiverNicDropped = true }, "discarded nothing"},
		{"exhausted NIC", lostBeforeB, func(f *fixture) {
			f.getSite().ReceiverNicDropped, f.Ledger.Switches = true, []*ledger.Switch{{SwitchID: "b", ReceiveDropCount: 1}}
		}, ""},
		{"lost duplicate", lostBeforeB, func(f *fixture) {
			f.addEvent("a", 0, at(markSecond)+1, ledger.Detail{Action: ledger.Sent, Peer: "b"})
			f.addEvent("b", 0, at(markSecond)+2, ledger.Detail{Action: ledger.Arrived, HopIndex: 1, Peer: "a", MarkMissing: true})
		}, ""},
		{"mark stripped on the link", lostBeforeB, func(f *fixture) {
			f.addEvent("b", 0, at(markSecond)+2, ledger.Detail{Action: ledger.Arrived, HopIndex: 1, Peer: "a", MarkMissing: true})
		}, notLost},
		{"outcome of the direction", deniedAtB, func(f *fixture) { f.direction.Outcome = pb.Outcome_dropped }, "forward: outcome is dropped"},
		{"outcome of the verdict", droppedAtB, func(f *fixture) { f.verdict.Outcome = pb.Outcome_no_loss }, "outcome is no_loss"},
		{"loss without a site", delivered, func(f *fixture) { f.verdict.Outcome = pb.Outcome_dropped }, "of 0 loss sites"},
		{"no direction", delivered, func(f *fixture) { f.verdict.Directions = nil }, "no forward direction"},
		{"undisclosed probes", delivered, func(f *fixture) { f.trace.Request.Probe = true }, "probe is false"},
		{"marked_count", delivered, func(f *fixture) { f.direction.MarkedCount++ }, "marked_count is 11"},
		{"delivered_count", delivered, func(f *fixture) { f.direction.DeliveredCount++ }, "delivered_count is 11"},
		{"lost_count", droppedAtB, func(f *fixture) { f.direction.LostCount++ }, "lost_count is 11"},
		{"node count", lostBeforeB, func(f *fixture) { f.direction.Nodes[1].ArrivedCount = 1 }, "node b at hop index 1: arrived_count"},
		{"edge count", delivered, func(f *fixture) { f.direction.Edges[0].LostCount = 1 }, "edge from a to b: lost_count"},
		{"invented loop", droppedAtB, func(f *fixture) { f.direction.LoopSwitchIds = []string{"a", "b"} }, "in a loop"},
	})
}

func TestCheckRejectsBlameWithoutEvidence(t *testing.T) {
	var cases []gateCase
	for name, state := range map[string]packetState{"denial": deniedAtB, "silent drop": droppedAtB, "link": lostBeforeB} {
		cases = append(cases,
			gateCase{name + " not armed", state, func(f *fixture) { f.hops["b"].Rules[0].LiveTime = at(markSecond + 0.05) }, "not armed"},
			gateCase{name + " not confirmed", state, func(f *fixture) { f.getEpoch("b").ConfirmTime = at(verdictSecond + 1) }, "not confirmed"},
			gateCase{name + " without the leave", state, func(f *fixture) { f.delayRecord("a", 1) }, "predecessor had not handed over"},
			gateCase{name + " without a watermark", state, func(f *fixture) { f.getEpoch("b").Handovers[0].WatermarkTime = 0 }, "watermark had not passed"},
			gateCase{name + " with an early watermark", state, func(f *fixture) { f.getEpoch("b").Handovers[0].WatermarkTime = at(markSecond + 0.5) }, "watermark had not passed"},
			gateCase{name + " with a record outstanding", state, func(f *fixture) { f.getEpoch("b").Handovers[0].WatermarkRecordCount++ }, "watermark had not passed"},
		)
	}
	addGap := func(f *fixture) {
		f.addEvent("b", 9, at(markSecond+1), ledger.Detail{Action: ledger.Arrived, HopIndex: 5, Epoch: 1})
		records := f.getEpoch("b").Records
		records[len(records)-1].Kind = ledger.GapKind
	}
	addLateGap := func(second float64) func(*fixture) {
		return func(f *fixture) {
			f.addEvent("b", 9, at(markSecond+1), ledger.Detail{Action: ledger.Arrived, HopIndex: 5, Epoch: 1})
			epoch := f.getEpoch("b")
			f.hops["b"].AddLateGap(1, uint32(len(epoch.Records)), at(second))
			epoch.Records = append(epoch.Records, ledger.Record{HandoverNumber: 1, Kind: ledger.GapKind})
			epoch.Handovers[0].WatermarkRecordCount++
		}
	}
	runGateCases(t, WrongVerdict, append(cases, []gateCase{
		{"error record outstanding", deniedAtB, func(f *fixture) { f.delayRecord("b", 1) }, "had not handed over its error record"},
		{"within the transit bound", lostBeforeB, func(f *fixture) { f.getEpoch("b").Handovers[0].WatermarkTime = at(markSecond + 1.89) }, "packet 9: the receiver's watermark"},
		{"after the transit bound", lostBeforeB, func(f *fixture) { f.getEpoch("b").Handovers[0].WatermarkTime = at(markSecond + 1.91) }, ""},
		{"watermark of a later epoch", lostBeforeB, func(f *fixture) {
			f.hops["b"].Rules[0].EndTime = at(4.5)
			f.hops["b"].Rules = append(f.hops["b"].Rules, ledger.Rule{IsLogRule: true, LiveTime: at(4.6), EndTime: at(releaseSecond)})
		}, "in the epoch that was armed"},
		{"standing rule", lostBeforeB, func(f *fixture) {
			f.hops["b"].Rules, f.Ledger.Switches = nil, []*ledger.Switch{{SwitchID: "b", StandingRules: []ledger.Rule{{LiveTime: 1}}}}
		}, ""},
		{"sent without a mark", lostBeforeB, func(f *fixture) { f.editDetails("a", ledger.Sent, func(d *ledger.Detail) { d.MarkMissing = true }) }, "without its mark"},
		{"gap at the receiver", lostBeforeB, addGap, "could lie in a gap"},
		{"gap after an arrive", droppedAtB, addGap, "could lie in a gap"},
		{"gap beside a logged denial", deniedAtB, addGap, ""},
		{"late gap of the time in transit", lostBeforeB, addLateGap(markSecond + 0.5), "could lie in a gap"},
		{"late gap of the time before the send", lostBeforeB, addLateGap(markSecond - 0.1), ""},
		{"late gap of the time after an arrive", droppedAtB, addLateGap(markSecond + 0.5), "could lie in a gap"},
		{"late gap of the time before an arrive", droppedAtB, addLateGap(markSecond - 0.1), ""},
	}...))
}

func TestCheckRejectsFalseReassurance(t *testing.T) {
	claimDiscovery := func(f *fixture) {
		f.direction.DeliveredCount, f.direction.DiscoveryCount = 7, 3
		f.direction.PacketGroups = []*pb.PacketGroup{{PacketIds: makeIDs(0, 3), Fate: pb.Fate_discovery}, {PacketIds: makeIDs(3, 7), Fate: pb.Fate_delivered}}
	}
	armLate := func(f *fixture) { f.hops["c"].Rules[0].LiveTime = at(markSecond + 0.25) }
	declareDiscovery := func(f *fixture, count uint32, epoch uint64) {
		f.trace.Final.Evidence.Grants = []*pb.Grant{{Epoch: epoch, PacketIds: &pb.Range{Count: count}, IsDiscovery: true}}
	}
	declareProvisional := func(f *fixture) {
		claimDiscovery(f)
		declareDiscovery(f, 3, 1)
		f.trace.Final.Evidence.Grants[0].IsProvisional = true
	}
	omitLostPackets := func(f *fixture) {
		f.buildVerdict(delivered)
		f.trace.Final.Verdict = f.verdict
		declareProvisional(f)
		f.hops["b"].Rules[0].LiveTime, f.direction.PacketGroups = at(markSecond+0.25), f.direction.PacketGroups[:1]
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"lost packets", droppedAtB, func(f *fixture) { f.buildVerdict(delivered); f.trace.Final.Verdict = f.verdict }, "reported as delivered, but it was lost"},
		{"later fragment missing", delivered, func(f *fixture) {
			f.editDetails("c", ledger.Delivered, func(d *ledger.Detail) { d.FragmentLength = 64 })
		}, "it was lost"},
		{"all fragments delivered", delivered, func(f *fixture) {
			f.editDetails("c", ledger.Delivered, func(d *ledger.Detail) { d.FragmentOffset = 64 })
			for packetID := range packetCount {
				f.addEvent("c", packetID, at(4), ledger.Detail{Action: ledger.Delivered, HopIndex: 2, FragmentLength: 64, Epoch: 1})
			}
		}, ""},
		{"delivery unproven", delivered, func(f *fixture) { f.delayRecord("c", 1) }, "no record of its delivery"},
		{"packet omitted", delivered, func(f *fixture) { f.sendPacket(packetCount, at(4), lostBeforeB) }, "omits packet 10"},
		{"unproven packets", delivered, func(f *fixture) { f.direction.UnprovenCount = 1 }, "unproven_count 1"},
		{"marked replies omitted", delivered, func(f *fixture) {
			f.addEvent("c", packetCount, at(4), ledger.Detail{Action: ledger.Marked, Reply: true})
		}, "1 marked replies"},
		{"discovery on an armed path", delivered, claimDiscovery, "reported as a discovery packet"},
		{"undeclared discovery", delivered, func(f *fixture) { claimDiscovery(f); armLate(f) }, "did not declare it"},
		{"declared discovery", delivered, func(f *fixture) { claimDiscovery(f); declareDiscovery(f, 3, 1) }, ""},
		{"may_be_unused despite records", delivered, claimUnused, "the evidence has a record of it"},
		{"may_be_unused without records", delivered, func(f *fixture) {
			claimUnused(f)
			for _, epoch := range f.trace.Final.GetEvidence().GetEpochs() {
				epoch.Sequences = []*pb.Range{{First: 6, Count: 2*packetCount - 6}}
			}
		}, ""},
		{"discovery beyond the grant", delivered, func(f *fixture) { claimDiscovery(f); declareDiscovery(f, 2, 1) }, "packet 2 is reported as a discovery packet"},
		{"discovery by a grant of another epoch", delivered, func(f *fixture) { claimDiscovery(f); declareDiscovery(f, 3, 2) }, "did not declare it"},
		{"provisional packets on an armed path", delivered, declareProvisional, "met no hop that restarted"},
		{"provisional packets before the first arming", delivered, func(f *fixture) { declareProvisional(f); armLate(f) }, ""},
		{"provisional packets lost in the sample's period", droppedAtB, func(f *fixture) {
			omitLostPackets(f)
			f.direction.SamplePeriod = &pb.Period{Start: durationpb.New(0), End: durationpb.New(3 * time.Second)}
		}, "lost in the sample's period"},
		{"provisional packets lost in the sample's period before a collector's fault", droppedAtB, func(f *fixture) {
			omitLostPackets(f)
			f.direction.SamplePeriod = makePeriod(submitSecond, 4)
			f.addCollectorFault(5, 6)
		}, "lost in the sample's period"},
		{"provisional packets that nothing replaces", droppedAtB, omitLostPackets, "0 later packets were delivered"},
	})
}

// claimUnused reports the first 3 packets as discovery packets that may never have been marked.
func claimUnused(f *fixture) {
	f.trace.Final.Evidence.Grants = []*pb.Grant{{IsDiscovery: true, Epoch: 1, PacketIds: &pb.Range{Count: 3}}}
	f.direction.DeliveredCount = packetCount - 3
	f.direction.PacketGroups = []*pb.PacketGroup{
		{Fate: pb.Fate_discovery, MayBeUnused: true, PacketIds: makeIDs(0, 3)}, {Fate: pb.Fate_delivered, PacketIds: makeIDs(3, packetCount-3)},
	}
}

func TestCheckJudgesReasons(t *testing.T) {
	var cases []gateCase
	for _, testCase := range []struct {
		reason   pb.InconclusiveReason
		makeTrue func(*fixture)
	}{
		{pb.InconclusiveReason_no_traffic, func(f *fixture) {
			f.hops["a"].Events, f.Ledger.Flows, f.trace.Flows[0].Pattern = nil, nil, traffic.Idle
		}},
		{pb.InconclusiveReason_hop_not_armed, func(f *fixture) { f.hops["b"].Rules[0] = ledger.Rule{IsLogRule: true, Refused: true} }},
		{pb.InconclusiveReason_hop_restarted, func(f *fixture) {
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(3)}}}
		}},
		{pb.InconclusiveReason_hop_unreachable, func(f *fixture) { f.TracerFaults = []*faults.Fault{{Kind: faults.Partition, Switches: []string{"b"}}} }},
		{pb.InconclusiveReason_records_incomplete, func(f *fixture) { f.delayRecord("b", 3) }},
		{pb.InconclusiveReason_mark_lost, func(f *fixture) { f.editDetails("b", ledger.Arrived, func(d *ledger.Detail) { d.MarkMissing = true }) }},
		{pb.InconclusiveReason_mark_unverified, func(f *fixture) { f.hops["b"].Events = nil }},
		{pb.InconclusiveReason_cancelled, func(f *fixture) {
			f.trace.Calls = append(f.trace.Calls, history.Call{Method: history.CancelTrace, CallTime: at(3), Status: history.StatusUnknown})
		}},
		{pb.InconclusiveReason_transit_bound_exceeded, func(f *fixture) { f.hops["b"].Events[0].Time = at(markSecond + 1.5) }},
		{pb.InconclusiveReason_nic_not_found, func(f *fixture) { f.trace.StaleInventory = true }},
		{pb.InconclusiveReason_sample_incomplete, func(f *fixture) { f.trace.Request.PacketCap = 2 * packetCount }},
		{pb.InconclusiveReason_clock_uncertain, func(f *fixture) { f.trace.Final.Evidence.Epochs[1].ClockSamples[0].ResponseTime = int64(at(1)) }},
		{pb.InconclusiveReason_hop_stalled, func(f *fixture) {
			f.TracerFaults = []*faults.Fault{{Kind: faults.StallDatapath, Switches: []string{"b"}}}
		}},
		{pb.InconclusiveReason_tracer_unavailable, func(f *fixture) { f.addCollectorFault(3, 8) }},
		{pb.InconclusiveReason_unsampled_loss, func(f *fixture) { f.addUnmarkedLoss("b", markSecond, 5) }},
		{pb.InconclusiveReason_store_restored, func(f *fixture) {
			f.NodeFaults = []*history.NodeFault{{Effect: history.StoreFault, MayBeRestore: true}}
		}},
	} {
		cases = append(cases,
			gateCase{"untrue " + testCase.reason.String(), delivered, func(f *fixture) { f.makeInconclusive(testCase.reason, "b") }, "is untrue"},
			gateCase{"true " + testCase.reason.String(), delivered, func(f *fixture) { f.makeInconclusive(testCase.reason, "b"); testCase.makeTrue(f) }, ""})
	}
	if expectedCount := 2 * (len(pb.InconclusiveReason_name) - 2); len(cases) != expectedCount {
		t.Errorf("there are %d cases, expected %d: two for each reason but delivered_elsewhere, which is never true", len(cases), expectedCount)
	}
	runGateCases(t, WrongVerdict, append(cases, []gateCase{
		{"delivered_elsewhere with a stale inventory", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_delivered_elsewhere, "c")
			f.trace.StaleInventory = true
		}, "is untrue"},
		{"store_restored after an outage of the store", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_store_restored, "")
			f.NodeFaults = []*history.NodeFault{{Effect: history.StoreFault}}
		}, "is untrue"},
		{"clock_uncertain with fast clock samples after a collector's fault", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_clock_uncertain, "b")
			f.addCollectorFault(3, 4)
		}, "is untrue"},
		{"clock_uncertain with fast clock samples at a hop that refused a count rule", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_clock_uncertain, "b")
			f.hops["b"].Rules = append(f.hops["b"].Rules, ledger.Rule{IsCountRule: true, Refused: true})
		}, "is untrue"},
		{"tracer_unavailable after a fault of another trace's collector", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_tracer_unavailable, "")
			f.addCollectorFault(3, 8)
			f.NodeFaults[0].Node = "collector-2"
		}, "is untrue"},
		{"tracer_unavailable while a controller is starved", delivered, func(f *fixture) { f.citeOutage(history.Controller, 4, 2) }, ""},
		{"tracer_unavailable while a controller waits briefly", delivered, func(f *fixture) { f.citeOutage(history.Controller, 4, 1) }, "is untrue"},
		{"tracer_unavailable while a controller mostly runs", delivered, func(f *fixture) {
			f.citeOutage(history.Controller, 4, 2)
			f.Usage[1].CPUSeconds = 10
		}, "is untrue"},
		{"tracer_unavailable before a controller is starved", delivered, func(f *fixture) { f.citeOutage(history.Controller, 20, 2) }, "is untrue"},
		{"tracer_unavailable while another trace's collector is starved", delivered, func(f *fixture) { f.citeOutage(history.Collector, 4, 2) }, "is untrue"},
		{"records_incomplete after an incomplete claim", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.hops["b"].AddIncompleteClaim(at(markSecond+1), f.hops["b"].Epochs[0].Epoch)
		}, ""},
		{"records_incomplete after a prompt claim, during a fault of the store", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.hops["b"].AddIncompleteClaim(at(markSecond+1), f.hops["b"].Epochs[0].Epoch)
			f.NodeFaults = []*history.NodeFault{{Effect: history.StoreFault}}
		}, ""},
		{"records_incomplete after a claim that a fault of the store may have delayed", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.hops["b"].AddIncompleteClaim(at(markSecond+4), f.hops["b"].Epochs[0].Epoch)
			f.NodeFaults = []*history.NodeFault{{Effect: history.StoreFault}}
		}, "is untrue"},
		{"no reason", delivered, func(f *fixture) { f.makeInconclusive(0, "") }, "is untrue"},
		{"records_incomplete although both drivers got every record", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.addSecondDriver(3, 0, 2)
		}, "is untrue"},
		{"records_incomplete because the other driver lacks a record", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.addSecondDriver(3, 1, 1)
		}, "is untrue"},
		{"records_incomplete because the deciding driver lacks a record", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.addSecondDriver(3, 1, 2)
		}, ""},
		{"records_incomplete because the deciding driver started after the handover", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.addSecondDriver(handoverSecond+1, 0, 2)
		}, ""},
		{"restart before the trace", delivered, func(f *fixture) {
			f.citeEarlierRestart()
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(submitSecond) - 1}}}
		}, ""},
		{"restart 6 s before a trace with one compact link", delivered, func(f *fixture) {
			f.citeEarlierRestart()
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(submitSecond - 6)}}}
		}, "is untrue"},
		{"restart before a trace whose only compact link precedes the hop", delivered, func(f *fixture) {
			f.citeEarlierRestart()
			f.editDetails("b", ledger.Sent, func(detail *ledger.Detail) { detail.IsCompact = false })
			f.sendCompactMarks("a", "b")
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "b", RestartTimes: []ledger.Time{at(submitSecond) - 1}}}
		}, "is untrue"},
		{"restart before the trace at a hop without one", delivered, (*fixture).citeEarlierRestart, "is untrue"},
		{"restart of another hop", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_restarted, "b")
			f.Ledger.Switches = []*ledger.Switch{{SwitchID: "c", RestartTimes: []ledger.Time{at(3)}}}
		}, "is untrue"},
		{"collector's fault after the verdict", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_unreachable, "b")
			f.addCollectorFault(verdictSecond+1, verdictSecond+2)
		}, "is untrue"},
		{"hop_not_armed with a limit on the records of a trace", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_not_armed, "b")
			f.Run.ArmAhead, f.TracerFaults = true, []*faults.Fault{{Kind: faults.LimitBuffers, MaxTraceRecordCount: 100}}
		}, "is untrue"},
		{"mark_lost on a healthy link after a collector's fault", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_mark_lost, "b")
			f.hops["b"].Rules = append(f.hops["b"].Rules, ledger.Rule{IsCountRule: true, LiveTime: at(3), EndTime: at(releaseSecond)})
			f.addCollectorFault(3, 4)
		}, "is untrue"},
		{"mark_unverified on a healthy link after a collector's fault", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_mark_unverified, "b")
			f.addCollectorFault(3, 4)
		}, "is untrue"},
		{"no_traffic of replies that flowed before a change of path", delivered, func(f *fixture) {
			f.trace.Flows[0].Reply = true
			f.trace.Paths = append(f.trace.Paths, history.Path{Span: history.Span{Start: at(8)}, SwitchIDs: pathSwitchIDs})
			f.hops["c"].Rules = append(f.hops["c"].Rules, ledger.Rule{LiveTime: at(armSecond), EndTime: at(verdictSecond)})
			f.verdict.Directions = append(f.verdict.Directions, &pb.DirectionResult{
				Direction: pb.Direction_reply, Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic},
			})
		}, "is untrue"},
		{"mark_lost on a dead link", lostBeforeB, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_mark_lost, "b")
			f.hops["b"].Rules = append(f.hops["b"].Rules, ledger.Rule{IsCountRule: true, LiveTime: at(3), EndTime: at(releaseSecond)})
		}, "is untrue"},
		{"no_traffic on a busy flow that was not marked", delivered, func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_no_traffic, "a")
			f.hops["a"].Events, f.hops["a"].Rules[1].EndTime = nil, at(verdictSecond)
		}, "is untrue"},
	}...))
}

func (f *fixture) sendCompactMarks(senderID, receiverID string) {
	f.editDetails(senderID, ledger.Sent, func(detail *ledger.Detail) { detail.IsCompact = true })
	f.editDetails(receiverID, ledger.Arrived, func(detail *ledger.Detail) { detail.IsCompact = true })
}

func (f *fixture) citeEarlierRestart() {
	f.sendCompactMarks("b", "c")
	f.makeInconclusive(pb.InconclusiveReason_hop_restarted, "b")
	f.direction.Cause.Detail = "a late packet with the compact mark may be of another trace"
}
