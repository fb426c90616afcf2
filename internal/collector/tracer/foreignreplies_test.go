package tracer_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const ownNetwork, otherNetwork = 7, 8

// traceReusedTuple traces a connection from s0 through the NAT s1 to s2. After 40 requests, the next user of its translated
// tuple sends as many without a pause. finishReply gets the replies to those at the NAT, before it translates them.
func traceReusedTuple(t *testing.T, finishReply func(n *network, index int, visit agent.Visit, reply *agent.Packet)) *network {
	return traceTranslatedTuple(t, true, finishReply)
}

// traceTranslatedTuple is traceReusedTuple if isReused is set. Otherwise all requests are those of the traced connection.
func traceTranslatedTuple(t *testing.T, isReused bool, finishReply func(n *network, index int, visit agent.Visit, reply *agent.Packet)) *network {
	const requestCount, interval = 40, 110 * time.Millisecond
	n, own := newNetwork(t, true), testTuple
	own.SourcePort, own.Network = testTuple.SourcePort+1, ownNetwork
	n.plan.TraceReplies, n.plan.Origins[0].Selector = true, own.Selector().Proto()
	n.plan.Destinations = append(n.plan.Destinations, &pb.Destination{Direction: pb.Direction_reply, Addresses: []string{own.Source.String()}, Ports: []string{"vm/eth0"}})
	translated := own
	translated.Source, translated.SourcePort, translated.Network = netip.MustParseAddr("203.0.113.7"), 20000, 0
	client, nat, server := n.switches[0], n.switches[1], n.switches[2]
	server.Close()
	server.Agent = agent.New(agent.Config{Datapath: server, Clock: n, HooksAllPackets: true, ReportsDeliveriesFirst: true, NewEpoch: n.newEpoch})
	for index := range 2 * requestCount {
		n.AfterFunc(5*time.Second+time.Duration(index)*interval, func() {
			var visit agent.Visit
			if index < requestCount || !isReused {
				visit = sendToSwitch(client, nat, client.ArriveFromPort(0, &agent.Packet{Flow: own}), own)
			}
			server.LeaveToPort(sendToSwitch(nat, server, visit, translated), "server/eth0", pb.Link_vm_port, &agent.Packet{Flow: translated})
			reply := &agent.Packet{Flow: translated.Reverse()}
			if visit = sendToSwitch(server, nat, server.ArriveFromPort(0, reply), reply.Flow); index < requestCount {
				client.LeaveToPort(sendToSwitch(nat, client, visit, own.Reverse()), "vm/eth0", pb.Link_vm_port, &agent.Packet{Flow: own.Reverse()})
			} else {
				finishReply(n, index, visit, reply)
			}
		})
	}
	n.run()
	return n
}

func sendToSwitch(sender, receiver *chainSwitch, visit agent.Visit, tuple flow.Tuple) agent.Visit {
	packet := &agent.Packet{Flow: tuple}
	sender.LeaveToTunnel(visit, receiver.id, pb.Link_geneve, visit.AppendMark(nil), packet)
	return receiver.ArriveFromTunnel(sender.id, pb.Link_geneve, visit.AppendMark(nil), packet)
}

func TestRepliesToTheNextUserOfATupleSupportNoClaim(t *testing.T) {
	denial := &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "other-rule"}
	// The other tenant's VM has the address and the port of the traced one.
	overlapping := testTuple.Reverse()
	overlapping.DestinationPort, overlapping.Network = testTuple.SourcePort+1, otherNetwork
	distinct := overlapping
	distinct.Destination = netip.MustParseAddr("10.7.7.7")
	deliver := func(n *network, visit agent.Visit, tuple flow.Tuple) {
		n.switches[3].LeaveToPort(sendToSwitch(n.switches[1], n.switches[3], visit, tuple), "other-vm/eth0", pb.Link_vm_port, &agent.Packet{Flow: tuple})
	}
	for name, finishReply := range map[string]func(*network, int, agent.Visit, *agent.Packet){
		"overlapping address, denied": func(n *network, _ int, visit agent.Visit, _ *agent.Packet) {
			n.switches[3].Discard(sendToSwitch(n.switches[1], n.switches[3], visit, overlapping), denial, &agent.Packet{Flow: overlapping})
		},
		"overlapping address, delivered": func(n *network, _ int, visit agent.Visit, _ *agent.Packet) { deliver(n, visit, overlapping) },
		"all are denied before their translation": func(n *network, _ int, visit agent.Visit, reply *agent.Packet) {
			n.switches[1].Discard(visit, denial, reply)
		},
		"half are denied before their translation": func(n *network, index int, visit agent.Visit, reply *agent.Packet) {
			if index%2 == 0 {
				n.switches[1].Discard(visit, denial, reply)
			} else {
				deliver(n, visit, distinct)
			}
		},
	} {
		n := traceReusedTuple(t, finishReply)
		if actual, expected := describe(n.verdict), "no_loss, inconclusive sample_incomplete s2"; actual != expected {
			t.Errorf("%s: verdict = %q, expected %q", name, actual, expected)
		}
		if text := prototext.Format(n.evidence); strings.Contains(text, "other-") {
			t.Errorf("%s: the evidence has the rule or the port of the other flow", name)
		}
	}
}

func TestLostRepliesOfATranslatedTupleKeepTheirSite(t *testing.T) {
	own := testTuple.Reverse()
	own.DestinationPort, own.Network = testTuple.SourcePort+1, ownNetwork
	for _, isTranslated := range []bool{false, true} {
		n := traceTranslatedTuple(t, isTranslated, func(n *network, _ int, visit agent.Visit, reply *agent.Packet) {
			if isTranslated {
				reply.Flow = own
			}
			n.switches[1].Discard(visit, &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "r-1"}, reply)
		})
		if n.verdict.GetOutcome() != pb.Outcome_denied {
			t.Errorf("isTranslated %t: verdict = %q, expected a denial", isTranslated, describe(n.verdict))
		}
	}
}

// The NAT's records show that the replies are another flow's. Those of the next hop come after the verdict.
func TestLateRecordsOfTheNextUserOfATupleAreHidden(t *testing.T) {
	other := testTuple.Reverse()
	other.Destination = netip.MustParseAddr("10.7.7.7")
	var lateText string
	n := traceReusedTuple(t, func(n *network, _ int, visit agent.Visit, _ *agent.Packet) {
		n.refusesWrite = func(update *pb.TraceUpdate) bool {
			lateText += prototext.Format(&pb.TraceUpdate{LateRecords: update.GetLateRecords()})
			return false
		}
		n.switches[3].recordDelay = 6 * time.Minute
		n.switches[3].Discard(sendToSwitch(n.switches[1], n.switches[3], visit, other), &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: "other-rule"}, &agent.Packet{Flow: other})
	})
	if n.lateCount == 0 || strings.Contains(lateText, "other-rule") || strings.Contains(lateText, "10.7.7.7") {
		t.Errorf("%d records are late, expected some, and none with the rule or the address of the other flow", n.lateCount)
	}
}
