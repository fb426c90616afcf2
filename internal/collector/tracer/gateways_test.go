package tracer_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newGatewayNetwork returns a network in which short connections enter at s1 to s4 with packetRates, from startTimes on, and leave at s5.
// Unless flowEnd stops it, the network's own flow enters at s0, which has no origin, and its deliveries match the wildcard.
func newGatewayNetwork(t *testing.T, seed uint64, packetRates [4]float64, startTimes [4]time.Duration) *network {
	n, generator := newNetwork(t, true), rand.New(rand.NewPCG(seed, 0))
	selector := testTuple.Selector()
	selector.SourcePort, n.plan.Origins, n.plan.MarksPerSecond = 0, nil, 30
	n.switches[5].armingDelay = 10 * time.Millisecond
	for index, rate := range packetRates {
		gateway := n.switches[index+1]
		gateway.armingDelay = 20 * time.Millisecond
		n.plan.Origins = append(n.plan.Origins, &pb.Origin{Direction: pb.Direction_forward, SwitchId: gateway.id, Port: agent.ExternalPortName, Selector: selector.Proto()})
		var sendPacket func()
		sendPacket = func() {
			tuple := testTuple
			tuple.SourcePort = uint16(1024 + 4*generator.IntN(10000) + index)
			if n.forward([]*chainSwitch{gateway, n.switches[5]}, tuple) && n.plan.GetTraceReplies() {
				n.AfterFunc(time.Millisecond, func() { n.forward([]*chainSwitch{n.switches[5], gateway}, tuple.Reverse()) })
			}
			if n.verdict == nil {
				n.AfterFunc(time.Duration(generator.ExpFloat64()/rate*float64(time.Second)), sendPacket)
			}
		}
		n.AfterFunc(startTimes[index], sendPacket)
	}
	return n
}

func TestHealthyFlowAtSeveralGatewaysGivesNoLoss(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		packetRates  [4]float64
		traceReplies bool
		isSpread     bool
		// hasLargeSurplus is set if the other flow has over a tenth of the deliveries, whose counts then prove nothing.
		hasLargeSurplus bool
	}{
		"equal and sparse":          {packetRates: [4]float64{10, 10, 10, 10}, hasLargeSurplus: true},
		"equal and sparse, replies": {packetRates: [4]float64{10, 10, 10, 10}, traceReplies: true, hasLargeSurplus: true},
		"equal and busy":            {packetRates: [4]float64{100, 100, 100, 100}},
		"equal and busy, replies":   {packetRates: [4]float64{100, 100, 100, 100}, traceReplies: true},
		"one busy":                  {packetRates: [4]float64{1000, 50, 50, 5}},
		"one busy, replies":         {packetRates: [4]float64{1000, 50, 50, 5}, traceReplies: true},
		"one busy, spread":          {packetRates: [4]float64{1000, 50, 50, 5}, isSpread: true},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range uint64(40) {
				seed, hasOtherFlow := index/2, index%2 == 1
				n := newGatewayNetwork(t, seed, test.packetRates, [4]time.Duration{})
				if !hasOtherFlow {
					n.flowEnd = 1
				}
				if n.plan.TraceReplies = test.traceReplies; test.isSpread {
					n.plan.MarksPerSecond, n.plan.Window = 10, durationpb.New(30*time.Second)
				}
				n.run()
				if hasOtherFlow && test.hasLargeSurplus {
					if cause := n.verdict.GetDirections()[0].GetCause(); cause.GetReason() != pb.InconclusiveReason_sample_incomplete || cause.GetDetail() != proof.SharedDeliveriesDetail {
						t.Errorf("seed %d: %s with the cause {%v} beside the other flow, expected sample_incomplete with SharedDeliveriesDetail", seed, n.verdict.GetOutcome(), cause)
					}
					continue
				}
				if n.verdict.GetOutcome() != pb.Outcome_no_loss || n.markCount < 240 || (test.isSpread && n.verdictTime < 25*time.Second) {
					directions := n.verdict.GetDirections()
					t.Errorf("seed %d, hasOtherFlow = %t: %s after %s with %d marks and the causes {%v} {%v}, expected no_loss with at least 240",
						seed, hasOtherFlow, n.verdict.GetOutcome(), n.verdictTime, n.markCount, directions[0].GetCause(), directions[len(directions)-1].GetCause())
				}
			}
		})
	}
}

func TestUndersampledGatewayWithholdsNoLoss(t *testing.T) {
	// Most of the flow's packets enter at s1, which gets few marks because they come in one burst.
	n := newGatewayNetwork(t, 1, [4]float64{5, 10, 10, 10}, [4]time.Duration{})
	for index := range 5000 {
		tuple := testTuple
		tuple.SourcePort = uint16(50000 + index)
		n.AfterFunc(4*time.Second+time.Duration(index)*20*time.Microsecond, func() { n.forward([]*chainSwitch{n.switches[1], n.switches[5]}, tuple) })
	}
	if n.run(); n.verdict.GetReason() != pb.InconclusiveReason_sample_incomplete || n.verdict.GetDirections()[0].GetCause().GetSwitchId() != "s1" {
		t.Errorf("outcome = %s with the cause {%v}, expected sample_incomplete at s1", n.verdict.GetOutcome(), n.verdict.GetDirections()[0].GetCause())
	}
}
