package tracer_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	armingDelay  = 1500 * time.Millisecond
	messageDelay = time.Millisecond
	flowInterval = 50 * time.Millisecond
)

var testTuple = flow.Tuple{
	Protocol: flow.TCP, Source: netip.MustParseAddr("10.0.1.5"), SourcePort: 51514, Destination: netip.MustParseAddr("10.0.2.9"), DestinationPort: 443,
}

// network is a chain of six switches with real agents, one tracer and a store, on virtual time.
type network struct {
	tb       testing.TB
	now      time.Duration
	timers   timequeue.Queue[*virtualTimer]
	switches []*chainSwitch
	// The last standbyCount of switches are not on the path.
	standbyCount int
	plan         *pb.TracePlan
	tracer       *tracer.Tracer
	wakeTime     time.Duration
	// servedPeriods is the Config.ServedPeriods of the next tracer.
	servedPeriods []*pb.Interval
	// reachingNames are the other collectors, which reach every switch.
	reachingNames []string
	// The tracer is not advanced from pauseStart until pauseEnd.
	pauseStart, pauseEnd time.Duration
	// From lateStart on, the tracer is advanced only every advanceInterval, unless that is 0.
	lateStart, advanceInterval time.Duration
	// omitsFailures keeps connection failures from the tracer, as while the dial of an unreachable switch is queued.
	omitsFailures bool
	// flowEnd, unless it is 0, is when the traffic stops.
	flowEnd time.Duration
	// packetInterval, unless it is 0, replaces flowInterval.
	packetInterval time.Duration

	state       *pb.TraceState
	version     int64
	verdict     *pb.Verdict
	verdictTime time.Duration
	lateCount   int

	// No report is read from backlogStart until backlogEnd.
	backlogStart, backlogEnd time.Duration
	// No batch is sent before holdEnd. reorderDelay is added to the delay of each batch without a watermark.
	holdEnd, reorderDelay time.Duration
	dropsBatch            func(*chainSwitch, *pb.RecordBatch) bool
	// alterStatus may change each status before the tracer gets it.
	alterStatus func(*chainSwitch, *pb.HopStatus)
	// dropsClaims selects the switches whose claims are lost.
	dropsClaims func(*chainSwitch) bool
	// recordLimit is the tracer's Config.RecordLimit, and refusesWrite selects the writes that the store refuses for good.
	recordLimit         uint32
	refusesWrite        func(*pb.TraceUpdate) bool
	evidence            *pb.Evidence
	receivedRecordCount int
	// dropsWrite selects the writes that are neither stored nor answered.
	dropsWrite func(*pb.TraceUpdate) bool

	// hasEqualPackets gives all packets one fingerprint, and hasEqualPairs each two.
	hasEqualPackets, hasEqualPairs bool
	// One in replyDivisor delivered packets is answered, or none if it is 0.
	replyDivisor, deliveredCount       int
	markCount, messageCount, ruleCount int
	packetCount                        uint32
	epochCount                         uint64
	// analysisTimes has the times at which the tracer analyzed its evidence.
	analysisTimes []time.Duration
	// observeActions, if set, gets the result of each Advance.
	observeActions func(tracer.Actions)
	// lookupTimes has the times at which it asked for the switch of the NIC.
	lookupTimes []time.Duration
	// addressOwner, if set, replaces owned_by_port as the answer of the inventory.
	addressOwner pb.AddressOwner
}

// getOutage counts a switch as down after a minute.
func (n *network) getOutage(switchID string) (duration time.Duration, isDown bool) {
	s := n.switches[switchID[1]-'0']
	if !s.isUnreachable || s.outageStart == 0 {
		s.outageStart = n.now
	}
	return n.now - s.outageStart, n.now >= s.outageStart+time.Minute
}

func (n *network) newEpoch() uint64 {
	n.epochCount++
	return n.epochCount
}

type virtualTimer struct{ callback func() }

func (t *virtualTimer) Stop() bool {
	wasPending := t.callback != nil
	t.callback = nil
	return wasPending
}

func (n *network) Now() time.Duration { return n.now }

func (n *network) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	timer := &virtualTimer{callback}
	n.timers.Push(n.now+max(delay, 0), timer)
	return timer
}

type chainSwitch struct {
	*agent.Agent
	network                  *network
	id                       string
	session                  *agent.Session
	armingDelay, recordDelay time.Duration
	// linkDelay is the latency of the next link.
	linkDelay, outageStart time.Duration
	// The faults: refuse rules, answer no collector, deny or lose packets, and lose or strip them on the next link.
	refuses, isUnreachable, denies, losesOnLink, stripsOnLink bool
	// sendsCompact is set if the next link carries only the compact mark.
	sendsCompact bool
	// markRateDivisor, unless it is 0, is that of its statuses.
	markRateDivisor uint32
	// dropsMark selects the marked packets that the next link loses, by the number of marks so far.
	dropsMark func(markCount int) bool
	// dropsPacket is called for every packet on the next link, marked or not.
	dropsPacket func() bool
}

func (*chainSwitch) LookupPort(string) (agent.PortID, bool) { return 0, true }
func (*chainSwitch) Drain(_ mark.Tag, done func())          { done() }

func (s *chainSwitch) SendProbe(probe agent.Probe) {
	packet := s.network.newPacket(probe.Flow)
	if visit := s.ArriveAsProbe(probe, packet); visit.IsMarked() {
		s.network.markCount++
		s.network.continueVisit(s.network.switches, visit, packet)
	}
}

func (s *chainSwitch) InstallRule(rule agent.Rule, done func(error)) {
	delay := s.armingDelay
	if rule.IsStanding() {
		// The hints are armed by the time that the first sampler is.
		delay -= delay / 100
	}
	s.network.AfterFunc(delay, func() {
		if s.refuses {
			done(errors.New("the table is full"))
			return
		}
		if !rule.IsStanding() {
			s.network.ruleCount++
		}
		done(nil)
	})
}

func (s *chainSwitch) RemoveRule(agent.Rule) { s.network.ruleCount-- }

func newNetwork(tb testing.TB, armAhead bool) *network {
	n := &network{tb: tb, state: &pb.TraceState{}, version: 1, plan: &pb.TracePlan{
		Tag: 1, PacketCap: 300, MarksPerSecond: 10, Window: durationpb.New(time.Minute), Deadline: durationpb.New(5 * time.Minute),
		TransitBound: durationpb.New(time.Second), AttachmentPeriod: durationpb.New(10 * time.Minute), HintSwitchIds: []string{"s5"},
		Origins: []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "s0", Port: "vm/eth0", Selector: testTuple.Selector().Proto()}},

		Destinations: []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{testTuple.Destination.String()}, Ports: []string{"vm/eth0", "server/eth0"}}},
	}}
	for range 6 {
		n.addSwitch(armAhead)
	}
	return n
}

func (n *network) addSwitch(armAhead bool) *chainSwitch {
	index := len(n.switches)
	s := &chainSwitch{network: n, id: fmt.Sprint("s", index), armingDelay: armingDelay, recordDelay: time.Duration(200+10*index) * time.Millisecond}
	config := s.makeConfig(armAhead)
	// It is the first agent of the switch.
	config.HasPermanentMemory = true
	s.Agent = agent.New(config)
	n.switches = append(n.switches, s)
	return s
}

func (s *chainSwitch) makeConfig(armAhead bool) agent.Config {
	return agent.Config{
		Datapath: s, Clock: s.network, NewEpoch: s.network.newEpoch, ArmPerTrace: !armAhead,
		HooksAllPackets: true, HasFingerprints: true, HasCompactMarks: true, AcceptsProbeProtocol: true,
	}
}

// startTracer replaces the tracer, as a takeover does.
func (n *network) startTracer() {
	n.tracer = tracer.New(n.now, tracer.Config{Plan: n.plan, State: n.state, Version: n.version, DriverID: uint64(n.now) + 1, RecordLimit: n.recordLimit,
		ServedPeriods:      n.servedPeriods,
		GetBacklogTime:     func(string) time.Duration { return min(n.now, n.backlogEnd) },
		GetMarkRateDivisor: func(switchID string) uint32 { return max(1, n.switches[switchID[1]-'0'].markRateDivisor) },
		GetOutage:          n.getOutage, ListReachingCollectors: func(string) []string { return n.reachingNames },
	})
	for _, s := range n.switches {
		if s.session != nil {
			s.session.Close()
		}
		s.session = s.OpenSession(func() { n.AfterFunc(messageDelay, s.deliverReports) })
	}
	n.advance()
}

func (s *chainSwitch) deliverReports() {
	n := s.network
	if n.now >= n.backlogStart && n.now < n.backlogEnd {
		n.AfterFunc(n.backlogEnd-n.now, s.deliverReports)
		return
	}
	pull := s.session.Next
	if n.now < n.holdEnd {
		pull = s.session.NextStatuses
		n.AfterFunc(n.holdEnd-n.now, s.deliverReports)
	}
	for message := pull(); message != nil; message = pull() {
		n.messageCount++
		receiver := n.tracer
		for _, status := range message.GetStatuses() {
			if n.alterStatus != nil {
				n.alterStatus(s, status)
			}
			n.check(receiver.HandleStatus(n.now, s.id, status))
			n.advance()
		}
		for _, batch := range message.GetBatches() {
			if n.dropsBatch != nil && n.dropsBatch(s, batch) {
				continue
			}
			delay := s.recordDelay
			if batch.GetWatermark() == nil {
				delay += n.reorderDelay
			}
			n.AfterFunc(delay, func() {
				n.receivedRecordCount += len(batch.GetPacketIds())
				n.check(receiver.HandleBatch(n.now, s.id, batch))
				n.advance()
			})
		}
	}
}

func (n *network) check(err error) {
	if err != nil {
		n.tb.Fatal(err)
	}
}

func (n *network) advance() {
	if n.now >= n.pauseStart && n.now < n.pauseEnd {
		if n.advanceInterval == 0 {
			n.AfterFunc(n.pauseEnd-n.now, n.advance)
		}
		return
	}
	if n.advanceInterval > 0 && n.now >= n.lateStart {
		n.pauseStart, n.pauseEnd = n.now, n.now+n.advanceInterval
		n.AfterFunc(n.advanceInterval, n.advance)
	}
	actions := n.tracer.Advance(n.now)
	if n.tracer.GetAnalysisTime() == n.now && !slices.Contains(n.analysisTimes, n.now) {
		n.analysisTimes = append(n.analysisTimes, n.now)
	}
	if n.observeActions != nil {
		n.observeActions(actions)
	}
	if actions.LookupNIC {
		n.lookupTimes = append(n.lookupTimes, n.now)
	}
	for _, request := range actions.Requests {
		n.messageCount++
		s := n.switches[request.SwitchID[1]-'0']
		for _, subscribe := range request.Message.GetSubscribes() {
			if n.dropsClaims != nil && n.dropsClaims(s) {
				subscribe.Claims, subscribe.InitialClaims = nil, nil
			}
		}
		n.AfterFunc(messageDelay, func() {
			if s.isUnreachable && n.omitsFailures {
				return
			}
			if s.isUnreachable {
				n.tracer.HandleConnectionFailure(n.now, s.id, errors.New("connection refused"))
				n.advance()
			} else {
				s.session.Handle(request.Message)
			}
		})
	}
	if len(actions.OwnerLookups) > 0 {
		n.AfterFunc(2*messageDelay, func() {
			for _, entry := range actions.OwnerLookups {
				entry.Owner = cmp.Or(n.addressOwner, pb.AddressOwner_owned_by_port)
			}
			n.tracer.HandleOwners(n.now, actions.OwnerLookups)
			n.advance()
		})
	}
	if actions.Update != nil {
		n.AfterFunc(3*messageDelay, func() { n.write(actions.Update, actions.ExpectedVersion) })
	}
	if actions.WakeTime != n.wakeTime && actions.WakeTime < tracer.Never {
		n.wakeTime = actions.WakeTime
		n.AfterFunc(actions.WakeTime-n.now, func() {
			if n.wakeTime == n.now {
				n.advance()
			}
		})
	}
}

func (n *network) write(update *pb.TraceUpdate, expectedVersion int64) {
	if n.dropsWrite != nil && n.dropsWrite(update) {
		return
	}
	if n.refusesWrite != nil && n.refusesWrite(update) {
		if n.tracer.HandleWriteRefusal(n.now, update); n.tracer.HasGivenUp() {
			n.state = nil
		} else {
			n.advance()
		}
		return
	}
	if expectedVersion == n.version {
		n.state, n.version = update.GetState(), n.version+1
		if update.GetVerdict() != nil {
			n.verdict, n.evidence, n.verdictTime = update.GetVerdict(), update.GetEvidence(), n.now
		}
		n.lateCount += countLateRecords(update)
		if update.GetFinished() {
			n.state = nil
		}
	}
	n.tracer.HandleWriteResult(n.now, n.state, n.version)
	n.advance()
}

func (n *network) cancel() {
	n.state, n.version = proto.CloneOf(n.state), n.version+1
	n.state.RequestedEnd = pb.EndCause_cancel_requested
	n.tracer.HandleState(n.now, n.state, n.version)
	n.advance()
}

// newPacket returns a packet that equals no other, unless hasEqualPackets or hasEqualPairs is set.
func (n *network) newPacket(tuple flow.Tuple) *agent.Packet {
	n.packetCount++
	if n.hasEqualPackets {
		return &agent.Packet{Flow: tuple, Size: 100, Fingerprint: 1}
	}
	if n.hasEqualPairs {
		return &agent.Packet{Flow: tuple, Size: 100, Fingerprint: 1 + n.packetCount/2}
	}
	return &agent.Packet{Flow: tuple, Size: 100, Fingerprint: n.packetCount}
}

// forward takes one packet along path, and reports whether it was delivered in no time.
func (n *network) forward(path []*chainSwitch, tuple flow.Tuple) (isDelivered bool) {
	packet := n.newPacket(tuple)
	visit := path[0].ArriveFromPort(0, packet)
	if visit.IsMarked() {
		n.markCount++
	}
	return n.continueVisit(path, visit, packet)
}

// continueVisit is forward for a packet that has arrived at path[0].
func (n *network) continueVisit(path []*chainSwitch, visit agent.Visit, packet *agent.Packet) (isDelivered bool) {
	s := path[0]
	if s.denies {
		s.Discard(visit, &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "r-1"}, packet)
		return false
	}
	if len(path) == 1 {
		s.LeaveToPort(visit, "vm/eth0", pb.Link_vm_port, packet)
		return true
	}
	encodedMark := visit.AppendMark(nil)
	if s.sendsCompact {
		encodedMark = nil
	}
	packet.HasCompactMark = encodedMark == nil && s.ReserveCompactMark(visit, path[1].id, packet)
	if s.LeaveToTunnel(visit, path[1].id, pb.Link_geneve, encodedMark, packet); s.losesOnLink || s.dropsPacket != nil && s.dropsPacket() {
		return false
	}
	if visit.IsMarked() && s.dropsMark != nil && s.dropsMark(s.network.markCount) {
		return false
	}
	if s.stripsOnLink {
		encodedMark, packet.HasCompactMark = nil, false
	}
	arrive := func() bool {
		return n.continueVisit(path[1:], path[1].ArriveFromTunnel(s.id, pb.Link_geneve, encodedMark, packet), packet)
	}
	if s.linkDelay > 0 {
		n.AfterFunc(s.linkDelay, func() { arrive() })
		return false
	}
	return arrive()
}

func (n *network) isReplyDue() bool {
	n.deliveredCount++
	return n.replyDivisor > 0 && n.deliveredCount%n.replyDivisor == 0
}

func (n *network) sendTraffic() {
	if path := slices.Clone(n.switches[:len(n.switches)-n.standbyCount]); n.forward(path, testTuple) && n.isReplyDue() {
		slices.Reverse(path)
		n.forward(path, testTuple.Reverse())
	}
	if n.flowEnd == 0 || n.now < n.flowEnd {
		n.AfterFunc(cmp.Or(n.packetInterval, flowInterval), n.sendTraffic)
	}
}

// run drives the trace until it is finished.
func (n *network) run() {
	n.sendTraffic()
	n.startTracer()
	for n.state != nil {
		if n.now = n.timers.PeekTime(); n.now > time.Hour {
			n.tb.Fatalf("the trace is not finished after %s: state = %v", n.now, n.state)
		}
		if timer := n.timers.Pop(); timer.callback != nil {
			callback := timer.callback
			timer.Stop()
			callback()
		}
	}
}
