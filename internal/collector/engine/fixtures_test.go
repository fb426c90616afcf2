package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// testWorld runs an Engine on virtual time, with scripted controllers and agents.
type testWorld struct {
	*Engine
	t   *testing.T
	now time.Duration
	// agents has the switches that accept connections.
	agents       map[string]*testAgent
	pendingDials []string
	dialCount    int
	// isOverloaded leaves input over in each iteration.
	isOverloaded bool
}

// testAgent is an agent and its current connection. It answers each message with an empty one.
type testAgent struct {
	world                               *testWorld
	switchID                            string
	dialCount, messageCount, closeCount int
	// droppedCount further messages get no answer, and no answer arrives before stallEnd.
	droppedCount int
	stallEnd     time.Duration
	answerCount  int
	// isAcknowledging is set if its host is reachable while it does not answer. No dial completes before handshakeEnd.
	isAcknowledging bool
	handshakeEnd    time.Duration
	// With a statusDelay it answers only subscriptions, with statuses, which wait for that long.
	statusDelay time.Duration
	statuses    []*pb.HopStatus
	// latestRequest is the latest subscription that it has answered so.
	latestRequest *pb.Subscribe
	// With sendsHeartbeats it sends one heartbeatInterval after sendTime, unless it stalls.
	sendsHeartbeats             bool
	heartbeatInterval, sendTime time.Duration
}

func (a *testAgent) Receive() (input Input, err error) {
	for ; a.answerCount > 0 && a.world.now >= a.stallEnd; a.answerCount-- {
		input.Messages, input.ByteCount = append(input.Messages, Reports{}), input.ByteCount+1
	}
	for len(a.statuses) > 0 && a.world.now >= time.Duration(a.statuses[0].GetRequestTime())+a.statusDelay {
		input.Messages, input.ByteCount = append(input.Messages, Reports{Statuses: a.statuses[:1]}), input.ByteCount+1
		a.statuses = a.statuses[1:]
	}
	if len(input.Messages) == 0 && a.isHeartbeatDue() {
		input.Messages, input.ByteCount = []Reports{{Statuses: []*pb.HopStatus{{}}}}, 1
	}
	if len(input.Messages) > 0 {
		a.sendTime = a.world.now
	}
	return input, nil
}

func (a *testAgent) isHeartbeatDue() bool {
	return a.sendsHeartbeats && a.heartbeatInterval > 0 && a.world.now >= max(a.sendTime+a.heartbeatInterval, a.stallEnd)
}

func (a *testAgent) Send(message *pb.CollectorMessage) error {
	if message.HeartbeatInterval != nil {
		a.heartbeatInterval = time.Duration(message.GetHeartbeatInterval())
	}
	if a.statusDelay > 0 {
		for _, request := range message.GetSubscribes() {
			a.messageCount, a.latestRequest = a.messageCount+1, request
			a.statuses = append(a.statuses, &pb.HopStatus{
				ProtocolVersion: agent.ProtocolVersion,
				Tag:             request.GetTag(), DriverId: request.GetDriverId(), RequestTime: request.GetRequestTime(), Epoch: 1, State: pb.ArmState_arming,
			})
		}
		return nil
	}
	if a.messageCount++; a.droppedCount > 0 {
		a.droppedCount--
	} else {
		a.answerCount++
	}
	return nil
}

func (a *testAgent) Flush() error         { return nil }
func (a *testAgent) HasOutput() bool      { return false }
func (a *testAgent) IsAcknowledged() bool { return a.isAcknowledging }
func (a *testAgent) Close()               { a.closeCount++ }

// testController records what a collector sends in one session.
type testController struct {
	world    *testWorld
	session  *Session
	reports  []*pb.CollectorReport
	isClosed bool
}

func (c *testController) Send(report *pb.CollectorReport) { c.reports = append(c.reports, report) }
func (c *testController) Close()                          { c.isClosed = true }

// controllerOffset is the amount by which a controller's clock is ahead of the collector's.
const controllerOffset = 1000 * time.Hour

func newTestWorld(t *testing.T, switchIDs ...string) *testWorld {
	w := &testWorld{t: t, now: time.Hour, agents: map[string]*testAgent{}}
	w.Engine = New(Config{
		Now: func() time.Duration { return w.now }, NewID: rand.New(rand.NewPCG(1, 2)).Uint64,
		Dial: func(switchID, _ string) {
			w.pendingDials, w.dialCount = append(w.pendingDials, switchID), w.dialCount+1
		},
	})
	w.directory = &pb.AgentDirectory{Id: 1, Addresses: map[string]string{"host-1": "a", "host-2": "b", "host-3": "c"}}
	for _, switchID := range switchIDs {
		w.addAgent(switchID)
	}
	return w
}

func (w *testWorld) addAgent(switchID string) {
	w.agents[switchID] = &testAgent{world: w, switchID: switchID}
}

func (w *testWorld) runFor(duration time.Duration) {
	for endTime := w.now + duration; w.now < endTime; w.now += 10 * time.Millisecond {
		dials := w.pendingDials
		w.pendingDials = nil
		for _, switchID := range dials {
			switch agent := w.agents[switchID]; {
			case agent == nil:
				w.HandleDial(switchID, nil, errors.New("connection refused"))
			case w.now < agent.handshakeEnd:
				w.pendingDials = append(w.pendingDials, switchID)
			default:
				agent.dialCount++
				w.HandleDial(switchID, agent, nil)
			}
		}
		for switchID, agent := range w.agents {
			if agent.answerCount+len(agent.statuses) > 0 || agent.isHeartbeatDue() {
				w.HandleReadable(switchID)
			}
		}
		w.RunIteration(w.isOverloaded)
	}
}

func (w *testWorld) connectController() *testController {
	controller := &testController{world: w}
	controller.session = w.OpenSession("controller", controller)
	controller.sendTick(false)
	return controller
}

func (c *testController) send(message *pb.ControllerMessage) {
	message.SendTime = cmp.Or(message.SendTime, int64(c.world.now+controllerOffset))
	c.world.HandleControllerMessage(c.session, c.world.now, message)
}

func (c *testController) sendTick(isPreferred bool) {
	c.send(&pb.ControllerMessage{Tick: &pb.Tick{IsPreferred: isPreferred}})
}

const testTag = 7

// newAssignment returns a trace from host-1 that was submitted at submitTime on the collector's clock.
func newAssignment(version int64, state *pb.TraceState, submitTime time.Duration) *pb.Assignment {
	return newTaggedAssignment(testTag, version, state, submitTime)
}

func newTaggedAssignment(tag uint64, version int64, state *pb.TraceState, submitTime time.Duration) *pb.Assignment {
	return newChangedAssignment(tag, version, state, submitTime, func(*pb.TracePlan) {})
}

// newChangedAssignment is newTaggedAssignment with a plan that change has modified.
func newChangedAssignment(tag uint64, version int64, state *pb.TraceState, submitTime time.Duration, change func(*pb.TracePlan)) *pb.Assignment {
	plan := &pb.TracePlan{
		Tag: tag, PacketCap: 300, MarksPerSecond: 10,
		Window: durationpb.New(30 * time.Second), Deadline: durationpb.New(5 * time.Minute), TransitBound: durationpb.New(time.Second), AttachmentPeriod: durationpb.New(time.Minute),
		Origins: []*pb.Origin{{
			Direction: pb.Direction_forward, SwitchId: "host-1", Port: "p",
			Selector: &pb.Flow{Protocol: "udp", SourceAddress: "10.0.0.1", DestinationAddress: "10.0.0.2"},
		}},
	}
	change(plan)
	encoded, _ := proto.Marshal(plan)
	return &pb.Assignment{Tag: tag, Version: version, State: state, Plan: encoded, SubmitTime: int64(submitTime + controllerOffset)}
}

func (c *testController) assign(version int64, state *pb.TraceState) {
	c.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newAssignment(version, state, c.world.now)}})
}

func (c *testController) getRequest() *pb.AssignmentRequest {
	for _, report := range c.reports {
		if report.GetAssignmentRequest() != nil {
			return report.GetAssignmentRequest()
		}
	}
	return nil
}

// waitForCommit runs until the collector has sent a commit, which it takes.
func (c *testController) waitForCommit(timeout time.Duration) *pb.Commit {
	c.world.t.Helper()
	for endTime := c.world.now + timeout; c.world.now <= endTime; c.world.runFor(10 * time.Millisecond) {
		for _, report := range c.reports {
			if commits := report.GetCommits(); len(commits) > 0 {
				report.Commits = commits[1:]
				return commits[0]
			}
		}
	}
	c.world.t.Fatalf("no commit within %s", timeout)
	return nil
}

// getLastFailure returns host-1 in the latest report of switches, or nil.
func (c *testController) getLastFailure() *pb.FailedSwitch {
	for _, report := range slices.Backward(c.reports) {
		if switches := report.GetSwitches(); switches != nil {
			for _, failed := range switches.GetFailed() {
				if failed.GetSwitchId() == "host-1" {
					return failed
				}
			}
			break
		}
	}
	return nil
}
