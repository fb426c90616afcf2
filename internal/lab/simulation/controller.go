package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The controller runs from startupTime before the first submission until lingerTime after the last trace and the last fault of a collector have ended.
	startupTime, lingerTime = time.Second, 2 * time.Second
	// The list of outages accompanies every outageTickCount-th tick.
	outageTickCount = 2
)

// controller connects the real membership, subscriptions, switch health and commit rules to the store and the
// collectors. Its clock is lab time.
type controller struct {
	world        *world
	membership   *ownership.Membership
	availability ownership.Availability
	health       *ownership.SwitchHealth
	directory    *pb.AgentDirectory
	liveNames    []string
	sessions     []*session
	// busyTime is when a trace was last unfinished.
	busyTime time.Duration
}

// session is both ends of a connection between a process and the controller. It implements engine.Transport.
type session struct {
	process       *process
	engineSession *engine.Session
	// receiveTime is when the collector last got a message, and arrivalTime when the last message of either end arrives.
	receiveTime, arrivalTime time.Duration
	// unansweredCount is the number of ticks since the collector's last status.
	unansweredCount int
	// subscription is nil until the collector has asked for assignments.
	subscription *ownership.Subscription
	liveNames    []string
}

func (w *world) startController() {
	c := &controller{
		world: w, membership: ownership.NewMembership(1), health: ownership.NewSwitchHealth(ownership.DefaultSwitchDownAfter),
		directory: &pb.AgentDirectory{Id: 1, Addresses: map[string]string{}},
	}
	for _, n := range w.nodes {
		c.directory.Addresses[n.id] = n.id
	}
	w.controller = c
	first := slices.MinFunc(w.schedule.Traces, func(left, right Trace) int { return cmp.Compare(left.SubmitTime, right.SubmitTime) })
	w.clock.runAt(first.SubmitTime-startupTime, c.runHeartbeat)
}

// runHeartbeat stores a heartbeat and sends the ticks, unless the store is down.
func (c *controller) runHeartbeat() {
	w := c.world
	// A collector that returns from a fault must still learn that its traces have finished.
	if w.finishedCount < len(w.history.Traces) ||
		slices.ContainsFunc(w.schedule.NodeFaults, func(fault NodeFault) bool { return fault.Kind != FillRuleTable && w.clock.now < fault.End }) {
		c.busyTime = w.clock.now
	}
	if w.clock.now-c.busyTime < lingerTime {
		w.clock.AfterFunc(ownership.HeartbeatInterval, c.runHeartbeat)
	}
	for _, collector := range w.collectors {
		if collector.process != nil {
			collector.process.keepSession()
		}
	}
	if w.findFaultEnd("", StopStore) != 0 {
		return
	}
	heartbeat := &pb.ControllerHeartbeat{RunId: 1, Sequence: c.membership.GetOwnSequence() + 1}
	for _, s := range c.sessions {
		if s.unansweredCount < ownership.MaxUnansweredTickCount {
			heartbeat.Collectors = append(heartbeat.Collectors, &pb.CollectorStatus{Name: s.process.name})
		}
	}
	c.membership.AddHeartbeat(heartbeat)
	c.liveNames = nil
	for _, live := range c.membership.ListCollectors() {
		c.liveNames = append(c.liveNames, live.GetName())
	}
	c.availability.AddOwnHeartbeat(w.clock.now, len(c.liveNames) > 0)
	for _, s := range c.sessions {
		s.unansweredCount++
		message := &pb.ControllerMessage{Tick: &pb.Tick{OwnerCount: uint32(len(c.liveNames)), SwitchMarkBudget: w.schedule.SwitchMarkBudget}}
		if heartbeat.GetSequence()%outageTickCount == 0 {
			message.Outages = c.health.ShareOutages(w.clock.now, c.liveNames).GetList(s.process.name)
		}
		c.updateLiveNames(s)
		s.sendMessage(message)
	}
}

// updateLiveNames lets a collector with a DriveAllTraces fault see no other, as a controller that is behind would.
func (c *controller) updateLiveNames(s *session) {
	liveNames := c.liveNames
	if c.world.findFaultEnd(s.process.name, DriveAllTraces) != 0 {
		liveNames = nil
	}
	if s.subscription != nil && !slices.Equal(s.liveNames, liveNames) && s.subscription.SetLiveNames(liveNames) {
		c.noteAllTraces(s)
	}
	s.liveNames = liveNames
}

func (c *controller) noteAllTraces(s *session) {
	for _, stored := range c.world.traces {
		s.subscription.NoteRanking(mark.Tag(stored.Tag), stored.active)
	}
}

// publish is the store's watch.
func (c *controller) publish(stored *storedTrace) {
	for _, s := range c.sessions {
		if s.subscription == nil {
			continue
		}
		if s.subscription.NoteChange(mark.Tag(stored.Tag), stored.active); s.subscription.HasChanges() {
			s.sendMessage(&pb.ControllerMessage{})
		}
	}
}

func (c *controller) openSession(p *process) *session {
	s := &session{process: p, receiveTime: c.world.clock.now}
	s.engineSession, c.sessions = p.engine.OpenSession("controller", s), append(c.sessions, s)
	return s
}

// endSessions breaks every session, as a restart of the controller does.
func (c *controller) endSessions() {
	for _, s := range c.sessions {
		s.transmitToCollector(s.process.closeSession)
	}
	c.sessions = nil
}

// transmit calls arrive when a message that is sent now arrives. As on TCP, it waits for the end of an isolation.
func (s *session) transmit(arrive func()) {
	w := s.process.world
	s.arrivalTime = max(s.arrivalTime, max(w.clock.now, w.findFaultEnd(s.process.name, IsolateCollector))+w.schedule.StoreDelay/2)
	w.clock.runAt(s.arrivalTime, arrive)
}

func (s *session) transmitToCollector(receive func()) {
	s.transmit(func() {
		s.process.handle(func() {
			if s.process.session == s {
				receive()
			}
		})
	})
}

// sendMessage adds the changes of the subscription to message.
func (s *session) sendMessage(message *pb.ControllerMessage) {
	p, w := s.process, s.process.world
	if message.SendTime = int64(w.clock.now); s.subscription != nil {
		s.subscription.TakeChanges(message, math.MaxInt, func(tag mark.Tag) *ownership.Trace { return w.findTrace(tag).active })
	}
	for _, assignment := range message.GetAssignments() {
		signed, err := commit.SignGrants(w.findTrace(mark.Tag(assignment.GetTag())).plan, assignment.GetState(), controllerSigner.SignMessage)
		mustApply(err)
		assignment.CommittedGrants = signed
	}
	if len(message.GetAssignments()) > 0 {
		message.ServedPeriods = w.controller.availability.ListServedPeriods()
	}
	s.transmitToCollector(func() {
		s.receiveTime = w.clock.now
		if p.engine.HandleControllerMessage(s.engineSession, p.now(), message); message.GetTick() != nil {
			s.transmit(func() { s.unansweredCount = 0 })
		}
	})
}

func (s *session) Send(report *pb.CollectorReport) {
	c := s.process.world.controller
	s.transmit(func() {
		if !slices.Contains(c.sessions, s) {
			return
		}
		c.health.AddReport(c.world.clock.now, s.process.name, report.GetSwitches())
		// A subscription waits for a read of the store, and the session's proposals wait for the subscription.
		if s.subscription == nil {
			c.world.waitForStore(func() { c.handleProposals(s, report) })
		} else {
			c.handleProposals(s, report)
		}
	})
}

func (s *session) Close() {
	c := s.process.world.controller
	s.process.session = nil
	s.transmit(func() { c.sessions = slices.DeleteFunc(c.sessions, func(other *session) bool { return other == s }) })
}

func (c *controller) handleProposals(s *session, report *pb.CollectorReport) {
	w := c.world
	if request := report.GetAssignmentRequest(); request != nil {
		s.subscription = ownership.NewSubscription(s.process.name, s.liveNames, request)
		c.noteAllTraces(s)
		s.sendMessage(&pb.ControllerMessage{Directory: c.directory})
	}
	for _, request := range report.GetCommits() {
		if stored := w.findTrace(mark.Tag(request.GetTag())); s.subscription.BeginCommit(request, stored.active) {
			c.startCommit(s, stored, request)
		}
	}
	for _, lookup := range report.GetOwnerLookups() {
		// A stand-in switch sends a packet only to the port that has its address.
		for _, entry := range lookup.GetEntries() {
			if entry.Owner = pb.AddressOwner_owned_by_port; entry.GetPort() == agent.ExternalPortName {
				entry.Owner = pb.AddressOwner_owned_by_no_nic
			}
		}
		if w.findFaultEnd("", StopStore) == 0 {
			s.sendMessage(&pb.ControllerMessage{OwnerLookups: []*pb.OwnerLookup{lookup}})
		}
	}
	for _, tag := range report.GetNicLookupTags() {
		if w.findFaultEnd("", StopStore) == 0 {
			_, listedID := w.findTrace(mark.Tag(tag)).flow.locateClient(w.clock.now)
			s.sendMessage(&pb.ControllerMessage{NicLocations: []*pb.NICLocation{{Tag: tag, SwitchId: listedID}}})
		}
	}
}

// startCommit fails the run if the rules refuse request. A write outlives its session.
func (c *controller) startCommit(s *session, stored *storedTrace, request *pb.Commit) {
	w, previous, update := c.world, stored.active, &pb.TraceUpdate{}
	mustApply(proto.Unmarshal(request.GetUpdate(), update))
	next, err := commit.Check(stored.plan, previous.State.Decode(), update)
	if err == nil {
		err = commit.CheckReceipts(stored.plan, previous.State.Decode(), update, verifySigner)
	}
	if err != nil {
		w.failures = append(w.failures, Failure{Kind: "refused_commit", Cause: fmt.Sprintf("%s: %v", stored.history.Name, err)})
		s.sendMessage(&pb.ControllerMessage{Refusals: []*pb.Refusal{s.subscription.RefuseCommit(request, err)}})
		return
	}
	w.commit(func() {
		if stored.active == previous {
			w.applyUpdate(stored, update, next, request.GetWriteId())
		}
	})
}
