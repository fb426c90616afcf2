package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var referenceBaseline = Baseline{
	Seed: 5, ArmingDelay: Delay{P50: 1500 * time.Millisecond, P99: 5 * time.Second}, RecordDelay: Delay{P50: 200 * time.Millisecond, P99: 2 * time.Second},
}

func TestRulesBecomeLiveOrRefusedAtTheDrawnTime(t *testing.T) {
	allFaults := []Fault{{ID: "slow", Kind: SlowArming, Probability: 0.5, Delay: Delay{P50: 7 * time.Second}}, {ID: "full", Kind: RefuseArming, Probability: 0.3}}
	runFixture(t, Config{Agent: perTraceAgent, Baseline: referenceBaseline}, allFaults, func(f *fixture) {
		c, plan, liveCount := f.connect("c1"), NewPlan(referenceBaseline, "a", allFaults), 0
		for tag := mark.Tag(1); tag <= 40; tag++ {
			c.subscribe(tag)
		}
		f.sleepUntil(time.Minute)
		for _, hop := range f.builder.Build().Hops {
			delay, refusal := plan.DrawArming(hop.Tag, 0)
			state, expectedRule := pb.ArmState_refused, ledger.Rule{ID: hop.Rules[0].ID, IsLogRule: true, EndTime: ledger.Time(delay), Refused: true}
			if refusal == nil {
				state, expectedRule.LiveTime, expectedRule.EndTime, expectedRule.Refused = pb.ArmState_armed, ledger.Time(delay), 0, false
				liveCount++
			}
			if _, statusTime := c.findStatus(hop.Tag, state); statusTime != delay || hop.Rules[0] != expectedRule {
				t.Errorf("tag %d: %s at %s with rule %+v, expected %s and %+v", hop.Tag, state, statusTime, hop.Rules[0], delay, expectedRule)
			}
		}
		if ruleCount := f.GetStats().TraceRuleCount; ruleCount != liveCount || liveCount < 20 || liveCount > 36 {
			t.Errorf("%d rules installed and %d tags armed, expected about 28 of each", ruleCount, liveCount)
		}
	})
}

// The reference tracer is only fair if the link delivers records exactly when the plan says so.
func TestRecordsArriveWhenThePlanSays(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		var allFaults []Fault
		for index := range 4 {
			start := time.Second + time.Duration(random.Int64N(int64(10*time.Second)))
			allFaults = append(allFaults, Fault{
				ID: strconv.Itoa(index), Kind: []Kind{DelayRecords, HoldRecords, HoldRecords, PartitionToCollectors}[random.IntN(4)],
				Start: start, End: start + time.Duration(1+random.Int64N(int64(6*time.Second))), Probability: []float64{0, 0.5}[random.IntN(2)],
				Delay: Delay{Maximum: time.Duration(random.IntN(3)) * time.Second}, Collectors: [][]string{nil, {"c1"}, {"c2"}}[random.IntN(3)],
			})
		}
		// ComputeArrival is exact for the Delay of a hold only if no other hold or partition overlaps it.
		for index := range allFaults {
			if fault := &allFaults[index]; fault.Kind == HoldRecords && slices.ContainsFunc(allFaults, func(other Fault) bool {
				return other.ID != fault.ID && other.Kind != DelayRecords && other.Start <= fault.End && fault.Start <= other.End
			}) {
				fault.Delay = Delay{}
			}
		}
		baseline := Baseline{Seed: seed, RecordDelay: referenceBaseline.RecordDelay}
		runFixture(t, Config{Agent: perTraceAgent, Baseline: baseline}, allFaults, func(f *fixture) {
			const tagCount, interval = 30, 400 * time.Millisecond
			c, plan := f.connect("c1"), NewPlan(baseline, "a", allFaults)
			for tag := mark.Tag(1); tag <= tagCount; tag++ {
				c.subscribe(tag)
			}
			for tag := mark.Tag(1); tag <= tagCount; tag++ {
				f.sleepUntil(time.Duration(tag) * interval)
				f.logPackets(tag, 1)
				c.fetch(tag)
			}
			f.sleepUntil(5 * time.Minute)
			for tag := mark.Tag(1); tag <= tagCount; tag++ {
				expected := []time.Duration{plan.ComputeArrival(Records, tag, "c1", time.Duration(tag)*interval)}
				if actual := c.listRecordTimes(tag); !slices.Equal(actual, expected) {
					t.Fatalf("seed %d: records of tag %d arrived at %v, expected %v; faults %+v", seed, tag, actual, expected, allFaults)
				}
			}
		})
	}
}

func TestHoldLeavesTheBacklogInTheAgentAndReleasesItOutOfOrder(t *testing.T) {
	const recordCount = 1000
	hold := Fault{ID: "hold", Kind: HoldRecords, Delay: Delay{P50: time.Second}}
	runFixture(t, Config{Agent: perTraceAgent}, []Fault{hold}, func(f *fixture) {
		c := f.connect("c1")
		c.subscribe(1)
		f.logPackets(1, recordCount)
		c.fetch(1)
		f.sleepUntil(time.Minute)
		_, armedTime := c.findStatus(1, pb.ArmState_armed)
		if stats := f.GetStats(); armedTime != 0 || len(c.batches)+len(c.blocked)+c.responses.Len() != 0 || stats.HeldRecordCount != recordCount {
			t.Fatalf("armed at %s, %d batches received, %d blocked, stats %+v; expected 0s, none, and all records in the agent",
				armedTime, len(c.batches), len(c.blocked), stats)
		}
		f.Clear("hold")
		f.sleepUntil(time.Minute + time.Second)
		var sequences []uint32
		for _, batch := range c.batches {
			if err := wire.ValidateBatch(batch.message); err != nil {
				t.Fatal(err)
			}
			for record := range wire.Records(batch.message) {
				if sequences = append(sequences, record.Sequence); uint32(record.PacketID) != record.Sequence+1 {
					t.Fatalf("record %d has packet ID %d", record.Sequence, record.PacketID)
				}
			}
		}
		if slices.IsSorted(sequences) || len(sequences) != recordCount || f.GetStats().HeldRecordCount != 0 ||
			!slices.ContainsFunc(c.batches, func(batch received[*pb.RecordBatch]) bool { return batch.message.GetWatermark() != nil }) {
			t.Errorf("%d records in %d batches, expected %d out of order and a watermark", len(sequences), len(c.batches), recordCount)
		}
	})
}

func TestRecordFaultsChangeOnlyRecords(t *testing.T) {
	second := Delay{P50: time.Second}
	for _, test := range []struct {
		fault         Fault
		expectedTimes []time.Duration
	}{
		{Fault{Kind: LoseRecords}, nil},
		{Fault{Kind: LoseRecords, Collectors: []string{"c2"}}, []time.Duration{0}},
		{Fault{Kind: DuplicateRecords, Delay: second}, []time.Duration{0, time.Second}},
		{Fault{Kind: ReplayRecords, Delay: second}, []time.Duration{0, time.Second}},
		{Fault{Kind: ReorderRecords, Delay: second}, []time.Duration{time.Second}},
	} {
		runFixture(t, Config{Agent: perTraceAgent}, []Fault{test.fault}, func(f *fixture) {
			c := f.connect("c1")
			c.subscribe(1)
			f.logPackets(1, 3)
			c.fetch(1)
			f.sleepUntil(time.Minute)
			_, armedTime := c.findStatus(1, pb.ArmState_armed)
			handedRecords := f.builder.Build().Hops[0].Epochs[0].Records
			if actual := c.listRecordTimes(1); !slices.Equal(actual, test.expectedTimes) || armedTime != 0 || len(handedRecords) != 3*min(len(actual), 1) {
				t.Errorf("%+v: records at %v, %d in the ledger, armed at %s; expected %v and 0s", test.fault, actual, len(handedRecords), armedTime, test.expectedTimes)
			}
		})
	}
}

func TestReorderedBatchesOvertakeEachOther(t *testing.T) {
	runFixture(t, Config{Agent: perTraceAgent}, []Fault{{ID: "reorder", Kind: ReorderRecords, Delay: Delay{Maximum: time.Second}}}, func(f *fixture) {
		c := f.connect("c1")
		c.subscribe(1)
		for range 20 {
			f.logPackets(1, 1)
			c.fetch(1)
		}
		f.sleepUntil(time.Minute)
		if len(c.listRecordTimes(1)) != 20 || slices.IsSortedFunc(c.batches, func(left, right received[*pb.RecordBatch]) int {
			return cmp.Compare(left.message.GetWatermark().GetRecordCount(), right.message.GetWatermark().GetRecordCount())
		}) {
			t.Errorf("%d batches arrived, expected 20 out of order", len(c.batches))
		}
	})
}

func TestFaultsOfRequestsAndStatuses(t *testing.T) {
	const never, five = time.Duration(-1), 5 * time.Second
	for _, test := range []struct {
		fault                           Fault
		expectedLiveTime, expectedReply time.Duration
	}{
		{Fault{Kind: DelayRequests, Delay: Delay{P50: five}}, five, five},
		{Fault{Kind: DelayStatuses, Delay: Delay{P50: five}}, 0, five},
		{Fault{Kind: LoseRequests}, never, never},
		{Fault{Kind: LoseStatuses}, 0, never},
		{Fault{Kind: Partition, End: five}, five, five},
		{Fault{Kind: Partition, Collectors: []string{"c2"}}, 0, 0},
		{Fault{Kind: PartitionFromCollectors, End: five}, five, five},
		{Fault{Kind: PartitionToCollectors, End: five, Collectors: []string{"c1"}}, 0, five},
		{Fault{Kind: PauseSwitch, End: five}, five, five},
		{Fault{Kind: StallDatapath, End: five}, 0, 0},
	} {
		runFixture(t, Config{Agent: perTraceAgent}, []Fault{test.fault}, func(f *fixture) {
			c := f.connect("c1")
			c.subscribe(1)
			isStalled, isUnreachable := f.isStalled.Load(), f.IsUnreachable()
			f.sleepUntil(time.Minute)
			liveTime := never
			if hops := f.builder.Build().Hops; len(hops) > 0 && len(hops[0].Rules) > 0 {
				liveTime = time.Duration(hops[0].Rules[0].LiveTime)
			}
			if _, replyTime := c.findStatus(1, pb.ArmState_armed); liveTime != test.expectedLiveTime || replyTime != test.expectedReply {
				t.Errorf("%+v: live at %s and confirmed at %s, expected %s and %s", test.fault, liveTime, replyTime, test.expectedLiveTime, test.expectedReply)
			}
			expectedStalled := test.fault.Kind == PauseSwitch || test.fault.Kind == StallDatapath
			expectedUnreachable := test.fault.End != 0 && test.fault.Collectors == nil && test.fault.Kind != StallDatapath
			if isStalled != expectedStalled || isUnreachable != expectedUnreachable || f.isStalled.Load() || f.IsUnreachable() {
				t.Errorf("%+v: stalled = %t and unreachable = %t, expected %t and %t until the end", test.fault, isStalled, isUnreachable, expectedStalled, expectedUnreachable)
			}
		})
	}
}

func TestPausePostponesAnInstallation(t *testing.T) {
	pause := Fault{Kind: PauseSwitch, Start: time.Second, End: 9 * time.Second}
	runFixture(t, Config{Agent: perTraceAgent, Baseline: Baseline{ArmingDelay: Delay{P50: 2 * time.Second}}}, []Fault{pause}, func(f *fixture) {
		f.connect("c1").subscribe(1)
		f.sleepUntil(time.Minute)
		if rule := f.builder.Build().Hops[0].Rules[0]; rule.LiveTime != ledger.Time(pause.End) {
			t.Errorf("rule = %+v, expected it live at %s", rule, pause.End)
		}
	})
}

func TestRestartLosesRulesAndConnections(t *testing.T) {
	for _, kind := range []Kind{RestartAgent, StopAgent, StopSwitch} {
		restart := Fault{Kind: kind, Start: 10 * time.Second, End: 20 * time.Second}
		config := Config{Baseline: Baseline{ArmingDelay: Delay{P50: time.Second}}}
		runFixture(t, config, []Fault{restart}, func(f *fixture) {
			first := f.connect("c1")
			f.sleepUntil(5 * time.Second)
			first.subscribe(1)
			f.logPackets(1, 10)
			f.sleepUntil(15 * time.Second)
			isRefused, expectedStart := f.connect("c1").context.Err() != nil, restart.End
			if kind == RestartAgent {
				expectedStart = restart.Start
			}
			if first.context.Err() == nil || isRefused != (kind != RestartAgent) || isRefused == f.HasAgent() || f.isStopped.Load() != (kind == StopSwitch) {
				t.Errorf("%s: disconnected = %v, new connection refused = %t, forwarding stopped = %t", kind, first.context.Err(), isRefused, f.isStopped.Load())
			}
			f.sleepUntil(time.Minute)
			second := f.connect("c1")
			second.subscribe(1)
			firstStatus, _ := first.findStatus(1, pb.ArmState_armed)
			secondStatus, _ := second.findStatus(1, pb.ArmState_armed)
			if stats := f.GetStats(); secondStatus == nil || firstStatus.GetEpoch() == secondStatus.GetEpoch() || f.isStopped.Load() || stats.RecordCount != 10 || stats.HeldRecordCount != 0 {
				t.Errorf("%s: statuses %v and %v, stats %+v; expected two epochs and 10 records, none held", kind, firstStatus, secondStatus, stats)
			}
			expectedRules := []ledger.Rule{
				{ID: 1, IsLogRule: true, LiveTime: ledger.Time(time.Second), EndTime: ledger.Time(restart.Start)},
				{ID: 1, IsLogRule: true, RequestTime: ledger.Time(expectedStart), LiveTime: ledger.Time(expectedStart + time.Second)},
			}
			if actual := f.builder.Build().Switches[0]; !slices.Equal(actual.StandingRules, expectedRules) || len(actual.RestartTimes) != 1 {
				t.Errorf("%s: ledger = %+v, expected one restart and the rules %+v", kind, actual, expectedRules)
			}
		})
	}
}

func TestReplaysOutliveARestart(t *testing.T) {
	allFaults := []Fault{
		{ID: "records", Kind: ReplayRecords, End: time.Second, Delay: Delay{P50: 5 * time.Second}},
		{ID: "requests", Kind: ReplayRequests, End: time.Second, Delay: Delay{P50: 20 * time.Second}},
		{ID: "restart", Kind: RestartAgent, Start: 2 * time.Second},
	}
	runFixture(t, Config{Agent: perTraceAgent}, allFaults, func(f *fixture) {
		first := f.connect("c1")
		first.subscribe(1)
		f.logPackets(1, 1)
		first.fetch(1)
		f.sleepUntil(10 * time.Second)
		other, second := f.connect("c2"), f.connect("c1")
		f.sleepUntil(time.Minute)
		_, armedTime := second.findStatus(1, pb.ArmState_armed)
		if times := second.listRecordTimes(1); !slices.Equal(times, []time.Duration{10 * time.Second}) || armedTime != 20*time.Second || len(other.batches) != 0 {
			t.Errorf("old records at %v and armed by the old request at %s, expected [10s] and 20s, for c1 only", times, armedTime)
		}
	})
}

func TestSkewedClockAndSmallBuffersConfigureTheAgent(t *testing.T) {
	for _, test := range []struct {
		skew         Fault
		expectedTime time.Duration
	}{
		{Fault{ClockOffset: time.Minute, ClockRateErrorPPM: 500}, 160050 * time.Millisecond},
		{Fault{ClockOffset: -time.Minute, ClockRateErrorPPM: -500}, negativeOffsetOrigin + 39950*time.Millisecond},
	} {
		test.skew.Kind = SkewClock
		runFixture(t, Config{Agent: perTraceAgent}, []Fault{test.skew, {ID: "small", Kind: LimitBuffers, MaxTraceRecordCount: 4}}, func(f *fixture) {
			c := f.connect("c1")
			c.subscribe(1)
			f.logPackets(1, 10)
			f.sleepUntil(100 * time.Second)
			c.fetch(1)
			handovers := f.builder.Build().Hops[0].Epochs[0].Handovers
			agentTime, labTime := time.Duration(c.batches[len(c.batches)-1].message.GetWatermark().GetTime()), time.Duration(handovers[len(handovers)-1].WatermarkTime)
			if discardedCount := f.GetStats().DiscardedRecordCount; (agentTime-test.expectedTime).Abs() > 2 || (labTime-100*time.Second).Abs() > 2 || discardedCount != 6 {
				t.Errorf("watermark at %s, in lab time %s, %d records discarded; expected %s, 100s and 6", agentTime, labTime, discardedCount, test.expectedTime)
			}
		})
	}
}

var perTraceAgent = agent.Config{ArmPerTrace: true}
