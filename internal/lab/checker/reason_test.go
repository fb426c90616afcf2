package checker

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// holdVerdict stops the store from 4 s until the verdict is readable at 30 s, and gives the trace its deadline at deadlineSecond.
func (f *fixture) holdVerdict(deadlineSecond float64) {
	f.NodeFaults = append(f.NodeFaults, &history.NodeFault{Effect: history.StoreFault, Span: history.Span{Start: at(4), End: at(30)}})
	f.trace.Calls[1].CallTime, f.trace.Calls[1].ReturnTime = at(30), at(30)
	f.trace.Final.Evidence.CloseTime = int64(at(deadlineSecond - submitSecond))
	f.trace.Request.Deadline = durationpb.New(at(deadlineSecond).Sub(at(submitSecond)))
}

func TestAHeldVerdictIsJudgedAtItsDeadline(t *testing.T) {
	// The packets vanish before b, whose watermark is due at 8 s and comes at 29 s.
	awaitWatermark := func(deadlineSecond, issueSecond float64) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_records_incomplete, "b")
			f.holdVerdict(deadlineSecond)
			f.hops["b"].AddSubscribe(at(submitSecond), "collector-1", 1)
			f.trace.Final.Evidence.DriverId = 1
			f.getEpoch("b").Handovers = []ledger.Handover{{Time: at(29), WatermarkTime: at(issueSecond), Collector: "collector-1"}}
		}
	}
	// The sampler of a is stopped at 6 s without having sampled.
	stopSampler := func(requestSecond float64) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_not_armed, "a")
			f.holdVerdict(20)
			f.trace.Final.Evidence.Origins = []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "a"}}
			f.hops["a"].Rules[0].RequestTime, f.hops["a"].Rules[0].EndTime = at(submitSecond), at(31)
			f.hops["a"].Rules[1] = ledger.Rule{RequestTime: at(requestSecond), LiveTime: at(6), EndTime: at(6)}
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"a watermark that was not due by the deadline", lostBeforeB, awaitWatermark(7, 29), ""},
		{"evidence that was closed after a pause through the deadline", lostBeforeB, func(f *fixture) {
			awaitWatermark(7, 29)(f)
			f.trace.Final.Evidence.CloseTime = int64(at(28))
		}, "is untrue"},
		{"a watermark that was due and not asked for", lostBeforeB, awaitWatermark(20, 29), "is untrue"},
		{"a watermark that was issued in time and delayed", lostBeforeB, awaitWatermark(20, 9), ""},
		{"a sample rule that took 4 s", delivered, stopSampler(2), ""},
		{"a sample rule that had 1 s", delivered, stopSampler(5), "is untrue"},
	})
}

func TestAFullSampleIsIncompleteOnlyWithAPause(t *testing.T) {
	// The last packet is marked delaySeconds late.
	delayLastMark := func(delaySeconds, flowSecond float64) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_sample_incomplete, "a")
			f.hops["a"].Events[2*(packetCount-1)].Time += at(delaySeconds)
			f.Ledger.Flows = nil
			f.addFlow(1, flowSecond, 10, ledger.Delivered, pathSwitchIDs...)
		}
	}
	migrate := func(f *fixture, second float64) {
		f.NodeFaults = []*history.NodeFault{{Effect: history.Migration, Node: "a", Span: history.Span{Start: at(second)}}}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"a pause in which packets flowed", delivered, delayLastMark(1, 3.25), ""},
		{"a gap between two bursts", delivered, delayLastMark(1, 2.75), "is untrue"},
		{"a stall of the first hop", delivered, func(f *fixture) { delayLastMark(1, 2.75)(f); f.addStall("a", 3*time.Second, 3800*time.Millisecond) }, ""},
		{"a stall of another hop", delivered, func(f *fixture) { delayLastMark(1, 2.75)(f); f.addStall("b", 3*time.Second, 3800*time.Millisecond) }, "is untrue"},
		{"a migration between two marks", delivered, func(f *fixture) { delayLastMark(0, 2.75)(f); migrate(f, 2.45) }, ""},
		{"a migration after the last mark", delivered, func(f *fixture) { delayLastMark(0, 2.75)(f); migrate(f, 4) }, "is untrue"},
		{"a late mark", delivered, delayLastMark(0.2, 2.75), "is untrue"},
	})
}

func TestOnlyAWildcardWithUnmarkedPacketsHasSparseMarks(t *testing.T) {
	claimSparseMarks := func(waitsForLoss bool, sourcePortCount int, unmarkedCount uint32) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_sample_incomplete, "a")
			f.direction.Cause.Detail = "its marks are sparse"
			f.trace.Request.WaitForLoss, f.trace.Flows[0].SourcePortCount = waitsForLoss, sourcePortCount
			f.addFlow(1, markSecond+1, unmarkedCount, ledger.Delivered, pathSwitchIDs...)
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"a wildcard that waits for loss", delivered, claimSparseMarks(true, 100, 3), ""},
		{"one connection", delivered, claimSparseMarks(true, 1, 3), "is untrue"},
		{"a full sample", delivered, claimSparseMarks(false, 100, 3), "is untrue"},
		{"2 unmarked packets", delivered, claimSparseMarks(true, 100, 2), "is untrue"},
	})
}

func TestOnlyAQueueOfASecondIsAStall(t *testing.T) {
	limitQueue := func(capacity int) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_hop_stalled, "c")
			f.NetworkFaults = []*history.NetworkFault{{SwitchID: "c", Fault: vswitch.Fault{
				Kind: vswitch.FaultExhaustQueue, Flows: []packet.FlowID{1}, Queue: pb.Queue_receive,
				QueueLimit: vswitch.QueueLimit{Capacity: capacity, PacketsPerSecond: 4},
			}}}
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{{"2 s", delivered, limitQueue(8), ""}, {"0.5 s", delivered, limitQueue(2), "is untrue"}})
}

func TestAStallIsUnnoticedOnlyAfterASamplerThatAnotherOutlasted(t *testing.T) {
	// The sampler of a ends at 3 s.
	stall := func(lastMarkSecond float64) func(*fixture) {
		return func(f *fixture) {
			f.addStall("a", 3*time.Second, 7*time.Second)
			f.direction.SamplePeriod = makePeriod(markSecond, 8)
			f.hops["a"].Events[2*(packetCount-1)].Time = at(lastMarkSecond)
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{{"outlasted", delivered, stall(4), ""}, {"last sampler", delivered, stall(2.9), "was stalled"}})
}

func TestUnverifiedPacketsCountTowardTheirSite(t *testing.T) {
	// The link to b has 10 proven losses and 5 unverified ones, and 12 packets are unproven at c.
	word := func(text string) func(*fixture) {
		return func(f *fixture) {
			f.TracerFaults = []*faults.Fault{{Kind: faults.Partition, Switches: []string{"c"}}}
			f.direction.Uncertainties = []*pb.Uncertainty{
				{Reason: pb.InconclusiveReason_mark_unverified, SwitchId: "b", LastSeenSwitchId: "a", PacketCount: 5},
				{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "c", LastSeenSwitchId: "b", PacketCount: 12},
			}
			f.trace.Final.Summary, f.trace.Final.NextStep = text, text
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{{"the site", lostBeforeB, word("Check b."), ""}, {"the other group", lostBeforeB, word("Check c."), "omits the largest group, 15"}})
}
