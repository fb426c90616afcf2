package tracer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// scheduleTakeover replaces the tracer at takeoverTime. The controllers know of no collector in the last outage before it.
func (n *network) scheduleTakeover(takeoverTime, outage time.Duration) {
	n.AfterFunc(takeoverTime-n.now, func() {
		if n.state != nil {
			n.servedPeriods = []*pb.Interval{{End: int64(n.now - outage)}, {Start: int64(n.now), End: int64(n.now)}}
			n.startTracer()
		}
	})
}

func TestOutageIsTakenFromTheControllersAndStored(t *testing.T) {
	const takeoverTime = 20 * time.Second
	for _, outage := range []time.Duration{0, 5 * time.Second} {
		for _, needsSecondDriver := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/second_driver=%t", outage, needsSecondDriver), func(t *testing.T) {
				n := newNetwork(t, false)
				// Nothing is written until the sampler is installed.
				n.switches[0].armingDelay, n.state.NeedsSecondDriver = 30*time.Second, needsSecondDriver
				n.scheduleTakeover(takeoverTime, outage)
				n.scheduleTakeover(45*time.Second, 0)
				n.run()
				var expected []*pb.Interval
				if outage > 0 {
					expected = []*pb.Interval{{Start: int64(takeoverTime - outage), End: int64(takeoverTime)}}
				}
				if actual := n.evidence.GetTracerOutages(); n.verdictTime < 45*time.Second ||
					!proto.Equal(&pb.Evidence{TracerOutages: actual}, &pb.Evidence{TracerOutages: expected}) {
					t.Errorf("outages = %v at %s, expected %v after both takeovers", actual, n.verdictTime, expected)
				}
			})
		}
	}
}

func TestEndCauseSurvivesATakeover(t *testing.T) {
	newLossyNetwork := func() *network {
		n := newNetwork(t, true)
		random := rand.New(rand.NewPCG(1, 1))
		n.switches[2].dropsPacket = func() bool { return random.IntN(3) == 0 }
		return n
	}
	undisturbed := newLossyNetwork()
	undisturbed.run()
	for lead := 100 * time.Millisecond; lead < 3*time.Second; lead += 300 * time.Millisecond {
		n := newLossyNetwork()
		n.scheduleTakeover(undisturbed.verdictTime-lead, 0)
		if n.run(); n.verdict.GetEndCause() != pb.EndCause_lasting_loss {
			t.Errorf("end_cause = %s with a takeover %s before the verdict, expected lasting_loss", n.verdict.GetEndCause(), lead)
		}
	}
}

func TestEndCauseThatWasNeverStoredSurvivesATakeover(t *testing.T) {
	const takeoverTime = 25 * time.Second
	// With a flow that ends early, the marks span too little time for a lasting loss.
	for _, flowEnd := range []time.Duration{0, 4 * time.Second} {
		n := newNetwork(t, true)
		n.switches[2].losesOnLink, n.flowEnd = true, flowEnd
		// The first owner gets no answer for its stop_cause, and stops the sampler without it.
		n.dropsWrite = func(update *pb.TraceUpdate) bool {
			return n.now < takeoverTime && update.GetState().GetStopCause() != pb.EndCause_end_cause_unspecified
		}
		n.scheduleTakeover(takeoverTime, 0)
		if n.run(); n.verdictTime < takeoverTime || n.verdict.GetEndCause() != pb.EndCause_total_loss {
			t.Errorf("end_cause = %s at %s with flowEnd = %s, expected total_loss after the takeover", n.verdict.GetEndCause(), n.verdictTime, flowEnd)
		}
	}
}

func TestAwaitedLossIsNotCalledLasting(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.WaitsForLoss = true
	n.AfterFunc(15*time.Second, func() { n.switches[2].denies = true })
	n.AfterFunc(18*time.Second, func() { n.switches[2].denies = false })
	if n.run(); n.verdict.GetOutcome() != pb.Outcome_denied || n.verdict.GetEndCause() != pb.EndCause_awaited_loss {
		t.Errorf("verdict = %q by %s, expected denied by awaited_loss", describe(n.verdict), n.verdict.GetEndCause())
	}
}

func TestOnlyAnOutageExtendsTheAttachmentPeriod(t *testing.T) {
	for _, outage := range []time.Duration{0, time.Minute} {
		n := newNetwork(t, true)
		n.AfterFunc(10*time.Second, func() { n.switches[2].isUnreachable = true })
		n.scheduleTakeover(7*time.Minute, outage)
		n.run()
		expected := n.verdictTime + n.plan.GetAttachmentPeriod().AsDuration() + outage
		if n.now < expected-time.Second || n.now > expected+5*time.Second {
			t.Errorf("the trace finished at %s after an outage of %s, expected %s", n.now, outage, expected)
		}
	}
}

func TestCollectorsOwnFailureAccusesNoSwitch(t *testing.T) {
	cause := errors.New("socket: too many open files")
	for expected, err := range map[pb.InconclusiveReason]error{
		pb.InconclusiveReason_tracer_unavailable: tracer.NewLocalError(cause), pb.InconclusiveReason_hop_unreachable: cause,
	} {
		n := newNetwork(t, true)
		driver := tracer.New(0, tracer.Config{Plan: n.plan, State: n.state, Version: 1, DriverID: 1})
		var verdict *pb.Verdict
		for now := time.Duration(0); verdict == nil && now < time.Hour; now += 100 * time.Millisecond {
			actions := driver.Advance(now)
			for _, request := range actions.Requests {
				driver.HandleConnectionFailure(now, request.SwitchID, err)
			}
			if verdict = actions.Update.GetVerdict(); actions.Update != nil {
				driver.HandleWriteResult(now, actions.Update.GetState(), actions.ExpectedVersion+1)
			}
		}
		if named := verdict.GetDirections()[0].GetCause().GetSwitchId(); verdict.GetReason() != expected || (named == "") != tracer.IsLocalError(err) {
			t.Errorf("verdict = %q, expected %s, with a switch only if the error is not local", describe(verdict), expected)
		}
	}
}
