package vswitch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countFlow sends 100 packets in the first second over a, b and c, without agents, and returns the ledger of their flow.
// Every other packet is a SYN. The switch standby has the routes of b.
func countFlow(t *testing.T, switchID string, fault vswitch.Fault) history.FlowLedger {
	var builder eventlog.Builder
	synctest.Test(t, func(t *testing.T) {
		n, clock := &network{t: t, switches: map[string]*vswitch.Switch{}}, agent.NewSystemClock()
		for id, nextID := range map[string]string{"a": "b", "b": "c", "standby": "c", "c": "a"} {
			n.switches[id] = vswitch.New(vswitch.Config{ID: id, Clock: clock, Underlay: testUnderlay{n, id}, Ledger: &builder})
			n.apply(id, vswitch.Tables{Routes: []vswitch.Route{newRoute("0.0.0.0/0", newGeneveHop(nextID))}})
		}
		n.apply("a", vswitch.Tables{Ports: []vswitch.Port{newClientPort()}})
		n.apply("c", vswitch.Tables{Ports: []vswitch.Port{newServerPort()}})
		n.inject(switchID, fault)
		for index := range 100 {
			template := packet.Template{
				Flow: testFlow, FlowID: testFlowID, Size: 500, Sequence: uint64(index), TCPFlags: uint8(index%2) << 1, Account: packet.Account{IsCounted: true},
			}
			if err := n.switches["a"].ReceiveFromPort(clientPort, packet.Build(nil, &template)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
	})
	return builder.Build().Flows
}

func TestLedgerCountsEveryPacketOfAFlow(t *testing.T) {
	type fault = vswitch.Fault
	type counts struct{ arrivedAtB, lostAtB, lostBeforeB, undelivered int }
	for _, test := range []struct {
		name, switchID string
		fault          fault
		expected       counts
	}{
		{"every tenth packet in a hop", "b", fault{Kind: vswitch.FaultDrop, PacketInterval: 10}, counts{100, 10, 0, 10}},
		{"SYNs on a link", "a", fault{Kind: vswitch.FaultDrop, OnLink: true, TCPFlags: 2}, counts{50, 0, 50, 50}},
		{"receive queue", "b", fault{Kind: vswitch.FaultExhaustQueue, Queue: pb.Queue_receive}, counts{0, 0, 100, 100}},
		{"a delay keeps the period", "a", fault{Kind: vswitch.FaultDelay, Delay: 30 * time.Second}, counts{100, 0, 0, 0}},
		{"fragments count once", "a", fault{Kind: vswitch.FaultFragment}, counts{100, 0, 0, 0}},
		{"duplicates", "a", fault{Kind: vswitch.FaultDuplicate, OnLink: true}, counts{200, 0, 0, 0}},
		{"takeover", "a", fault{Kind: vswitch.FaultTakeover, OnLink: true, NextHop: "b", Receiver: "standby"}, counts{0, 0, 0, 0}},
	} {
		flows, span := countFlow(t, test.switchID, test.fault), history.Span{End: ledger.Time(time.Second)}
		actual := counts{flows.CountReceived(span, "b"), flows.CountLostAtHop(span, "b"), flows.CountLostOnLink(span, "a", "b"), flows.CountUndelivered(span)}
		if actual != test.expected {
			t.Errorf("%s: counts = %+v, expected %+v", test.name, actual, test.expected)
		}
		if count := flows.Sum(history.Span{Start: 1, End: ledger.Time(800 * time.Millisecond)}, ledger.Entered, "a", ""); count != 50 {
			t.Errorf("%s: %d packets entered in the two whole periods, expected 50", test.name, count)
		}
	}
}
