package tracer_test

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRepliesKeepAWildcardOnlyWithoutTranslation(t *testing.T) {
	const driverID = 1
	otherAddress := netip.MustParseAddr("203.0.113.7")
	for name, test := range map[string]struct {
		change           func(selector *flow.Selector, delivered *flow.Tuple)
		expectedWildcard bool
	}{
		"no translation": {func(*flow.Selector, *flow.Tuple) {}, true},
		"any source behind a NAT": {change: func(selector *flow.Selector, delivered *flow.Tuple) {
			selector.Source, delivered.Source = netip.MustParsePrefix("0.0.0.0/0"), otherAddress
		}},
		"a backend":      {change: func(_ *flow.Selector, delivered *flow.Tuple) { delivered.Destination = otherAddress }},
		"a backend port": {change: func(_ *flow.Selector, delivered *flow.Tuple) { delivered.DestinationPort = 8443 }},
	} {
		selector, delivered := testTuple.Selector(), testTuple
		selector.SourcePort = 0
		test.change(&selector, &delivered)
		plan := newNetwork(t, true).plan
		plan.TraceReplies, plan.Origins[0].Selector = true, selector.Proto()
		state := &pb.TraceState{Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{First: 1, Count: 37}}}}
		driver := tracer.New(0, tracer.Config{Plan: plan, State: state, Version: 1, DriverID: driverID})
		driver.Advance(0)
		if err := driver.HandleStatus(time.Millisecond, "s0", &pb.HopStatus{
			ProtocolVersion: agent.ProtocolVersion,
			Tag:             1, DriverId: driverID, State: pb.ArmState_armed, Epoch: 1, Deliveries: []*pb.Departure{{Peer: "other/eth0", Flow: delivered.Proto(), PacketId: 1}},
		}); err != nil {
			t.Fatal(err)
		}
		expected := delivered.Reverse().Selector()
		if test.expectedWildcard {
			expected.DestinationPort = 0
		}
		if added := driver.Advance(time.Millisecond).Update.GetState().GetAddedOrigins(); len(added) != 1 || !proto.Equal(added[0].GetSelector(), expected.Proto()) {
			t.Errorf("%s: added_origins = %v, expected one with the selector %s", name, added, expected)
		}
	}
}

// The agents of network do not follow deliveries, so the last hop marks every packet with the reversed tuple.
func TestRepliesOfAnotherFlowSupportNoClaim(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.TraceReplies = true
	var sendForeignReply func()
	sendForeignReply = func() {
		first, second := n.switches[5], n.switches[4]
		packet := &agent.Packet{Flow: testTuple.Reverse(), Size: 100}
		visit := first.ArriveFromPort(0, packet)
		packet.Flow.Destination = netip.MustParseAddr("10.7.7.7")
		first.LeaveToTunnel(visit, second.id, pb.Link_geneve, visit.AppendMark(nil), packet)
		second.Discard(second.ArriveFromTunnel(first.id, pb.Link_geneve, visit.AppendMark(nil), packet), &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "other-rule"}, packet)
		n.AfterFunc(flowInterval, sendForeignReply)
	}
	sendForeignReply()
	n.run()
	if actual, expected := describe(n.verdict), "no_loss, inconclusive sample_incomplete s5"; actual != expected {
		t.Errorf("verdict = %q, expected %q", actual, expected)
	}
	if text := prototext.Format(n.evidence); strings.Contains(text, "other-rule") || strings.Contains(text, "10.7.7.7") {
		t.Error("the evidence has the rule or the address of the other flow")
	}
}

// No request is answered. An origin opens 1.5 s after the first delivery of its connection.
func TestNoRepliesAreClaimedOnlyOfWatchedConnections(t *testing.T) {
	for name, test := range map[string]struct {
		protocol        flow.Protocol
		connectionCount uint16
		expected        pb.Outcome
	}{
		"4 connections":           {flow.TCP, 4, pb.Outcome_no_loss},
		"17 connections":          {flow.TCP, 17, pb.Outcome_inconclusive},
		"one packet each":         {flow.TCP, 10000, pb.Outcome_inconclusive},
		"one ping":                {flow.ICMP, 1, pb.Outcome_no_loss},
		"a ping for each request": {flow.ICMP, 10000, pb.Outcome_inconclusive},
	} {
		n, packet, packetCount := newNetwork(t, true), agent.Packet{Flow: testTuple, Size: 100}, uint16(0)
		packet.Flow.Protocol, packet.Flow.Source, packet.Flow.SourcePort, packet.Flow.DestinationPort = test.protocol, testTuple.Source.Next(), 0, 0
		n.plan.TraceReplies, n.plan.Origins[0].Selector = true, packet.Flow.Selector().Proto()
		var sendRequest func()
		sendRequest = func() {
			request := packet
			if packetCount++; test.protocol == flow.ICMP {
				request.EchoIdentifier = 1 + packetCount%test.connectionCount
			} else {
				request.Flow.SourcePort, request.Flow.DestinationPort = 1+packetCount%test.connectionCount, 443
			}
			visit := n.switches[0].ArriveFromPort(0, &request)
			request.Flow.Source = netip.MustParseAddr("203.0.113.7")
			n.continueVisit(n.switches, visit, &request)
			n.AfterFunc(5*time.Second/time.Duration(min(test.connectionCount, 17)), sendRequest)
		}
		sendRequest()
		if n.run(); n.verdict.GetOutcome() != test.expected {
			t.Errorf("%s: outcome = %s (%s), expected %s", name, n.verdict.GetOutcome(), describe(n.verdict), test.expected)
		}
	}
}

// The connection ends after 10 s, and from 45 s on another flow has its translated tuple.
func TestIdleTranslatedTupleIsNotMarked(t *testing.T) {
	n, translated := newNetwork(t, true), testTuple
	translated.Source, translated.SourcePort = netip.MustParseAddr("203.0.113.7"), 20000
	own := testTuple
	own.SourcePort++
	n.plan.TraceReplies, n.plan.Origins[0].Selector, n.plan.MarksPerSecond = true, own.Selector().Proto(), 2
	replyPath := slices.Clone(n.switches)
	slices.Reverse(replyPath)
	var ownCount, foreignCount int
	var send func()
	send = func() {
		if n.now < 10*time.Second {
			n.continueVisit(n.switches, n.switches[0].ArriveFromPort(0, &agent.Packet{Flow: own}), &agent.Packet{Flow: translated})
		}
		if n.now < 10*time.Second || n.now >= 45*time.Second {
			visit := n.switches[5].ArriveFromPort(0, &agent.Packet{Flow: translated.Reverse()})
			if n.continueVisit(replyPath, visit, &agent.Packet{Flow: own.Reverse()}); visit.IsMarked() && n.now < 10*time.Second {
				ownCount++
			} else if visit.IsMarked() {
				foreignCount++
			}
		}
		n.AfterFunc(flowInterval, send)
	}
	send()
	if n.run(); ownCount == 0 || foreignCount > 0 {
		t.Errorf("%d replies of the flow and %d of the other one are marked, expected some and none", ownCount, foreignCount)
	}
}

// One connection has every request. Another, whose request preceded the trace, has most or all of the replies.
func TestRepliesWithoutMarkedRequestsWithholdNoLoss(t *testing.T) {
	for _, replyDivisor := range []int{0, 1} {
		n, selector, stream := newNetwork(t, true), testTuple.Selector(), testTuple.Reverse()
		selector.SourcePort, stream.DestinationPort = 0, testTuple.SourcePort+1
		n.plan.TraceReplies, n.plan.Origins[0].Selector, n.replyDivisor = true, selector.Proto(), replyDivisor
		last := n.switches[5]
		last.Close()
		last.Agent = agent.New(agent.Config{Datapath: last, Clock: n, HooksAllPackets: true, ReportsDeliveriesFirst: true, NewEpoch: n.newEpoch})
		var sendReply func()
		sendReply = func() {
			last.ArriveFromPort(0, &agent.Packet{Flow: stream, Size: 100})
			n.AfterFunc(flowInterval/2, sendReply)
		}
		sendReply()
		if n.run(); n.verdict.GetOutcome() != pb.Outcome_inconclusive || describe(n.verdict) != "no_loss, inconclusive sample_incomplete s5" {
			t.Errorf("replyDivisor %d: outcome = %s (%s), expected sample_incomplete for the replies", replyDivisor, n.verdict.GetOutcome(), describe(n.verdict))
		}
	}
}

// Most connections have one unmarked request and one reply, for which the marked ones stand. They do not for a stream.
func TestStreamAmongManyConnectionsWithholdsNoLoss(t *testing.T) {
	for hasStream, expected := range map[bool]string{false: "no_loss, no_loss", true: "no_loss, inconclusive sample_incomplete s5"} {
		n, selector, request, stream := newNetwork(t, true), testTuple.Selector(), testTuple, testTuple.Reverse()
		selector.SourcePort, request.SourcePort, stream.DestinationPort = 0, 1024, testTuple.SourcePort+1
		n.plan.TraceReplies, n.plan.Origins[0].Selector, n.replyDivisor = true, selector.Proto(), 1
		last, replyPath := n.switches[5], slices.Clone(n.switches)
		slices.Reverse(replyPath)
		last.Close()
		last.Agent = agent.New(agent.Config{Datapath: last, Clock: n, HooksAllPackets: true, ReportsDeliveriesFirst: true, NewEpoch: n.newEpoch})
		var sendPackets func()
		sendPackets = func() {
			if request.SourcePort++; n.forward(n.switches, request) {
				n.forward(replyPath, request.Reverse())
			}
			if hasStream && request.SourcePort%4 == 0 {
				last.ArriveFromPort(0, &agent.Packet{Flow: stream, Size: 100})
			}
			n.AfterFunc(flowInterval/3, sendPackets)
		}
		sendPackets()
		if n.run(); describe(n.verdict) != expected {
			t.Errorf("hasStream %t: verdict = %s, expected %s", hasStream, describe(n.verdict), expected)
		}
	}
}

// traceTranslatedFlow returns the verdict for a wildcard whose hop applies translate. Unless streamServer is the zero
// address, the hop loses a stream from it that has no requests.
func traceTranslatedFlow(t *testing.T, translate func(*flow.Tuple), streamServer netip.Addr) string {
	return traceTranslatedConnections(t, translate, makeStreamSender(streamServer), math.MaxUint16, true)
}

func makeStreamSender(server netip.Addr) func(*chainSwitch, flow.Tuple) {
	return func(hop *chainSwitch, reply flow.Tuple) {
		if reply.Source = server; server.IsValid() {
			hop.ArriveFromPort(0, &agent.Packet{Flow: reply, Size: 100})
		}
	}
}

func traceTranslatedConnections(t testing.TB, translate func(*flow.Tuple), sendStream func(*chainSwitch, flow.Tuple), connectionCount uint16, followsDeliveries bool) string {
	return describe(runTranslatedConnections(t, translate, sendStream, connectionCount, followsDeliveries))
}

func runTranslatedConnections(t testing.TB, translate func(*flow.Tuple), sendStream func(*chainSwitch, flow.Tuple), connectionCount uint16, followsDeliveries bool) *pb.Verdict {
	n, selector, request := newNetwork(t, true), testTuple.Selector(), testTuple
	// The network's own flow has another destination port.
	selector.SourcePort, selector.DestinationPort, request.SourcePort, request.DestinationPort = 0, 8443, 1024, 8443
	n.plan.TraceReplies, n.plan.Origins[0].Selector = true, selector.Proto()
	hop := n.switches[0]
	hop.Close()
	hop.Agent = agent.New(agent.Config{Datapath: hop, Clock: n, HooksAllPackets: true, ReportsDeliveriesFirst: followsDeliveries, NewEpoch: n.newEpoch})
	forwardPacket := func(input, output flow.Tuple, portName string) {
		hop.LeaveToPort(hop.ArriveFromPort(0, &agent.Packet{Flow: input, Size: 100}), portName, pb.Link_vm_port, &agent.Packet{Flow: output, Size: 100})
	}
	var sendPackets func()
	sendPackets = func() {
		request.SourcePort = 1024 + (request.SourcePort-1023)%connectionCount
		translated := request
		translate(&translated)
		forwardPacket(request, translated, "server/eth0")
		forwardPacket(translated.Reverse(), request.Reverse(), n.plan.Origins[0].GetPort())
		if translated.SourcePort = 1000; request.SourcePort%4 == 0 {
			sendStream(hop, translated.Reverse())
		}
		n.AfterFunc(flowInterval/3, sendPackets)
	}
	sendPackets()
	n.run()
	return n.verdict
}

const unwatchedStreamVerdict = "no_loss, inconclusive sample_incomplete s0"

func TestTranslatedStreamAmongManyConnectionsWithholdsNoLoss(t *testing.T) {
	address := netip.MustParseAddr("203.0.113.7")
	for server, translate := range map[netip.Addr]func(*flow.Tuple){
		testTuple.Destination: func(tuple *flow.Tuple) { tuple.Source = address },
		address:               func(tuple *flow.Tuple) { tuple.Destination = address },
	} {
		for streamServer, expected := range map[netip.Addr]string{{}: "no_loss, no_loss", server: unwatchedStreamVerdict} {
			if actual := traceTranslatedFlow(t, translate, streamServer); actual != expected {
				t.Errorf("server %s, streamServer %s: verdict = %s, expected %s", server, streamServer, actual, expected)
			}
		}
	}
}

func TestStreamOfABackendWithoutAMarkedRequestWithholdsNoLoss(t *testing.T) {
	backend := netip.MustParseAddr("203.0.113.7")
	if actual := traceTranslatedFlow(t, func(tuple *flow.Tuple) { tuple.Destination = backend }, backend.Next()); actual != unwatchedStreamVerdict {
		t.Errorf("verdict = %s, expected %s", actual, unwatchedStreamVerdict)
	}
}

func TestTranslatedStreamAtAnAgentThatDoesNotFollowDeliveriesWithholdsNoLoss(t *testing.T) {
	translate := func(tuple *flow.Tuple) { tuple.Source = netip.MustParseAddr("203.0.113.7") }
	for streamServer, expected := range map[netip.Addr]string{{}: "no_loss, no_loss", testTuple.Destination: unwatchedStreamVerdict} {
		if actual := traceTranslatedConnections(t, translate, makeStreamSender(streamServer), 4, false); actual != expected {
			t.Errorf("streamServer %s: verdict = %s, expected %s", streamServer, actual, expected)
		}
	}
}

// The backend sends from a port at which no request is delivered.
func TestStreamOfABackendAtAnotherPortWithholdsNoLoss(t *testing.T) {
	translate := func(tuple *flow.Tuple) { tuple.Destination = netip.MustParseAddr("203.0.113.7") }
	stream := &agent.Packet{Flow: testTuple.Reverse(), Size: 100}
	stream.Flow.SourcePort, stream.Flow.DestinationPort = 8443, 1000
	checkVerdict := func(t testing.TB, sendStream func(*chainSwitch, flow.Tuple)) {
		if actual := traceTranslatedConnections(t, translate, sendStream, math.MaxUint16, true); actual != unwatchedStreamVerdict {
			t.Errorf("verdict = %s, expected %s", actual, unwatchedStreamVerdict)
		}
	}
	checkVerdict(t, func(hop *chainSwitch, _ flow.Tuple) {
		hop.LeaveToPort(agent.Visit{}, "vm/eth0", pb.Link_vm_port, stream)
	})
	checkVerdict(t, func(hop *chainSwitch, _ flow.Tuple) {
		hop.Discard(agent.Visit{}, &agent.Drop{Reason: pb.DropReason_acl_deny}, stream)
	})
	expectedfailure.Run(t, "a stream that is lost whole before the client's switch reaches no counter", func(t testing.TB) {
		checkVerdict(t, func(hop *chainSwitch, reply flow.Tuple) { hop.ArriveFromPort(1, &agent.Packet{Flow: reply, Size: 100}) })
	})
}

// A stream that is lost whole before the client's switch reaches no counter, so the verdict must not cover it.
func TestReplyVerdictOfATranslatedWildcardCoversOnlyMarkedConnections(t *testing.T) {
	address := netip.MustParseAddr("203.0.113.7")
	sendLostStream := func(hop *chainSwitch, reply flow.Tuple) { hop.ArriveFromPort(1, &agent.Packet{Flow: reply, Size: 100}) }
	for name, test := range map[string]struct {
		translate func(*flow.Tuple)
		expected  bool
	}{
		"no translation":  {func(*flow.Tuple) {}, false},
		"a load balancer": {func(tuple *flow.Tuple) { tuple.Destination = address }, true},
		"a source NAT":    {func(tuple *flow.Tuple) { tuple.Source = address }, true},
	} {
		for _, followsDeliveries := range []bool{true, false} {
			replies := runTranslatedConnections(t, test.translate, sendLostStream, 4, followsDeliveries).GetDirections()[1]
			if replies.GetOutcome() != pb.Outcome_no_loss || replies.GetCoversOnlyMarkedConnections() != test.expected {
				t.Errorf("%s, followsDeliveries %t: outcome = %s and covers_only_marked_connections = %t, expected no_loss and %t",
					name, followsDeliveries, replies.GetOutcome(), replies.GetCoversOnlyMarkedConnections(), test.expected)
			}
		}
	}
}
