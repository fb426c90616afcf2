package tracer

import (
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newTestModel returns the layers of a trace with the default settings, whose sampler at switch a has opened at time 0.
func newTestModel(config Config) *rateModel {
	config.Plan = &pb.TracePlan{
		PacketCap: 300, MarksPerSecond: 30, Window: durationpb.New(time.Minute), Deadline: durationpb.New(5 * time.Minute),
		TransitBound: durationpb.New(time.Second), OriginVm: "vm", HintSwitchIds: []string{"r1", "r2"},
		Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "a", Port: "vm/eth0"}},
	}
	model := &rateModel{traceProgress: newTraceProgress(originTable{hopTable: newHopTable(newTraceContext(0, config))})}
	model.adoptOrigins()
	o := model.origins[0]
	o.session.state, o.hasMatched, o.isWildcard = pb.ArmState_armed, true, false
	o.session.statusTime, o.sampler = 0, &pb.SamplerStatus{State: pb.SamplerState_sampler_open, MarkLimit: unlimited}
	return model
}

func TestNICFollowerAsksLessOftenAsAnOutageGoesOn(t *testing.T) {
	for outage, expected := range map[time.Duration]time.Duration{
		time.Second: 500 * time.Millisecond, 8 * time.Second: 2 * time.Second, time.Minute: idleLookupInterval,
	} {
		follower := nicFollower{rateModel: newTestModel(Config{})}
		s := follower.origins[0].session
		s.state, s.unansweredSince, follower.now = pb.ArmState_unreachable, 0, outage
		follower.lookForNIC()
		if actual := follower.nextLookupTime - outage; !follower.actions.LookupNIC || actual != expected {
			t.Errorf("after an outage of %s: LookupNIC = %t and the next is in %s, expected true and %s", outage, follower.actions.LookupNIC, actual, expected)
		}
	}
}

func TestPathFollowerOpensHintsOnceAndOnlyWithALiveOrigin(t *testing.T) {
	outage, armedIDs := time.Minute, []string{"r1"}
	follower := pathFollower{traceProgress: &newTestModel(Config{
		GetOutage:    func(string) (time.Duration, bool) { return outage, false },
		IsArmedAhead: func(switchID string) bool { return slices.Contains(armedIDs, switchID) },
	}).traceProgress}
	expectSessions := func(situation string, expectedIDs ...string) {
		follower.openHints()
		var actualIDs []string
		for _, s := range follower.sessions {
			actualIDs = append(actualIDs, s.switchID)
		}
		if !slices.Equal(actualIDs, expectedIDs) {
			t.Errorf("%s: sessions = %v, expected %v", situation, actualIDs, expectedIDs)
		}
	}
	expectSessions("the origin is dead", "a")
	outage = 0
	expectSessions("the origin is back", "a", "r2")
	armedIDs = nil
	expectSessions("the idle connection to r1 has closed", "a", "r2")
	follower.analysis.needsHints = true
	expectSessions("packets are missing", "a", "r2", "r1")
}

func TestSessionIsAskedRarelyOnlyWhileALongOutageLasts(t *testing.T) {
	s, trace := newSession("a", 0), &traceContext{}
	s.subscribeTime, s.failure, s.retryCount = 0, "connection refused", 10
	for outage, expected := range map[time.Duration]time.Duration{0: timing.maxRetryDelay, 14 * time.Second: timing.maxRetryDelay, time.Minute: timing.longOutageRetryDelay} {
		if s.sharedOutage = outage; trace.computeRetryTime(s) != expected {
			t.Errorf("after an outage of %s: retry time = %s, expected %s", outage, trace.computeRetryTime(s), expected)
		}
	}
}

func TestTimeoutsOfDeadSwitchesLeadToOneRoundOfRetries(t *testing.T) {
	for _, requestTime := range []time.Duration{time.Second, 4 * time.Second} {
		s, trace := newSession("a", 0), &traceContext{}
		s.subscribeTime, s.sharedOutage = requestTime, time.Minute
		if s.acceptFailure(6*time.Second, os.ErrDeadlineExceeded); trace.computeRetryTime(s) != timing.longOutageRetryDelay {
			t.Errorf("request at %s: retry time = %s, expected %s", requestTime, trace.computeRetryTime(s), timing.longOutageRetryDelay)
		}
	}
}

func TestSamplerControllerPausesOnceForASuspectLink(t *testing.T) {
	controller := samplerController{grantPlanner: &grantPlanner{rateModel: newTestModel(Config{})}}
	o := controller.origins[0]
	for _, step := range []struct {
		suspicion     linkSuspicion
		expectedLimit uint32
	}{{noSuspectLink, unlimited}, {awaitedLink, 66}, {awaitedLink, 66}, {noSuspectLink, unlimited}, {awaitedLink, unlimited}} {
		controller.analysis.linkSuspicions[pb.Direction_forward] = step.suspicion
		controller.updateMarginPause(o)
		if actual := o.pause.getLimit(); actual != step.expectedLimit {
			t.Fatalf("with the suspicion %d: limit = %d, expected %d", step.suspicion, actual, step.expectedLimit)
		}
	}
}

func TestEarlyEndPolicyStopsOnlyForADenialWithoutAnotherFate(t *testing.T) {
	for name, test := range map[string]struct {
		prepare      func(*earlyEndPolicy)
		expectedStop bool
	}{
		"a whole connection": {func(*earlyEndPolicy) {}, true},
		"a wildcard":         {func(p *earlyEndPolicy) { p.origins[0].isWildcard = true }, false},
		"a delivery":         {func(p *earlyEndPolicy) { p.loss.hasDelivery = true }, false},
		"another lossy hop":  {func(p *earlyEndPolicy) { p.openSession("r1").status = &pb.HopStatus{SuspectsLoss: true} }, false},
		"a resumed trace":    {func(p *earlyEndPolicy) { p.state.WithdrawnOriginCount = 1 }, false},
	} {
		policy := earlyEndPolicy{newTestModel(Config{})}
		policy.state, policy.openSession("b").status = &pb.TraceState{}, &pb.HopStatus{SuspectsLoss: true, DeniesAllPackets: true}
		test.prepare(&policy)
		policy.endOnDenial(false)
		if hasStopped := policy.actions.Update.GetState().GetStopCause() == pb.EndCause_total_loss; hasStopped != test.expectedStop {
			t.Errorf("%s: stopped = %t, expected %t", name, hasStopped, test.expectedStop)
		}
	}
}
