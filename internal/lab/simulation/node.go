package simulation

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// socketCapacity is the number of datagrams that wait for a stalled switch. Further ones are lost.
	socketCapacity = 48
	// guestDelay is the time that a guest takes to reply.
	guestDelay = 200 * time.Microsecond
)

// node is one switch with its agent, its socket and its guests.
type node struct {
	world    *world
	id       string
	vswitch  *vswitch.Switch
	injector *faults.Injector

	isStalled bool
	// backlog is what waits for the end of a stall, in order: datagrams and the ends of drains.
	backlog                     []func()
	waitingCount, overflowCount uint64
	epochCount                  uint64
	externalFlows               []vswitch.PortFlow
}

func (w *world) getNode(switchID string) *node {
	if found := w.nodesByID[switchID]; found != nil {
		return found
	}
	n := &node{world: w, id: switchID}
	n.injector = faults.NewInjector(faults.Config{
		Baseline: w.schedule.Baseline, SwitchID: switchID, Clock: &w.clock, Ledger: &w.ledger, SetReceiving: n.setReceiving,
		Agent: agent.Config{ArmPerTrace: !w.schedule.ArmAhead, NewEpoch: n.drawEpoch, Signer: nameSigner(switchID), Retention: 5 * time.Minute},
	})
	n.vswitch = vswitch.New(vswitch.Config{
		ID: switchID, Seed: w.schedule.Seed, Clock: n.injector.DatapathClock(), LinkClock: &w.clock, Underlay: n, Output: n, Ledger: &w.ledger, GetOuterHeader: hashOuterHeader,
	})
	w.nodesByID[switchID], w.nodes = n, append(w.nodes, n)
	return n
}

func (n *node) drawEpoch() uint64 {
	n.epochCount++
	return uint64(draw.Key(n.world.schedule.Seed).WithText(n.id).WithNumber(n.epochCount)) | 1
}

// hashOuterHeader chooses the source port and the member of a bond by tuple, as Linux does.
func hashOuterHeader(_ string, _ pb.Link, tuple flow.Tuple) agent.OuterHeader {
	const firstPort = 1 << 15
	port := (tuple.SourcePort ^ tuple.DestinationPort) | firstPort
	return agent.OuterHeader{SourcePort: port, InterfaceName: []string{"eth0", "eth1"}[port%2]}
}

// Send implements vswitch.Underlay.
func (n *node) Send(peer string, _ pb.Link, datagram []byte) error {
	w, receiver := n.world, n.world.getNode(peer)
	if w.survey != nil {
		w.survey.switchIDs = append(w.survey.switchIDs, peer)
		receiver.vswitch.ReceiveFromTunnel(n.id, datagram, 0)
		return nil
	}
	datagram = slices.Clone(datagram)
	w.clock.AfterFunc(w.schedule.LinkDelay, func() { receiver.receiveDatagram(n.id, datagram) })
	return nil
}

func (n *node) receiveDatagram(peer string, datagram []byte) {
	switch arrivalTime := n.world.clock.now; {
	case !n.isStalled && len(n.backlog) == 0:
		n.vswitch.ReceiveFromTunnel(peer, datagram, 0)
	case n.waitingCount == socketCapacity:
		n.overflowCount++
	default:
		n.waitingCount++
		n.backlog = append(n.backlog, func() {
			n.waitingCount--
			n.vswitch.ReceiveFromTunnel(peer, datagram, n.world.clock.now-arrivalTime)
		})
	}
}

// DrainReceiveQueue implements vswitch.Underlay.
func (n *node) DrainReceiveQueue(done func()) {
	if n.isStalled || len(n.backlog) > 0 {
		n.backlog = append(n.backlog, done)
	} else {
		done()
	}
}

func (n *node) setReceiving(isReceiving bool) {
	n.isStalled = !isReceiving
	n.world.clock.AfterFunc(0, func() {
		if !n.isStalled {
			n.vswitch.CountReceiveDrops(n.overflowCount)
			n.overflowCount = 0
		}
		for !n.isStalled && len(n.backlog) > 0 {
			n.backlog[0]()
			n.backlog = n.backlog[1:]
		}
	})
}

// Deliver implements vswitch.PortOutput.
func (n *node) Deliver(portName string, frame *packet.Frame) {
	w := n.world
	reply := traffic.ReceiveFrame(nil, frame, w.clock.now, w.guestStats)
	if w.survey != nil {
		w.survey.isDelivered, w.survey.exitPort, w.survey.reply = true, portName, reply
	} else if reply != nil {
		w.clock.AfterFunc(guestDelay, func() { n.sendFromPort(portName, reply) })
	}
}

// sendFromPort ignores a port that has moved away: its VM sends nothing here.
func (n *node) sendFromPort(portName string, frame []byte) {
	if !n.isStalled {
		_ = n.vswitch.ReceiveFromPort(portName, frame)
	}
}

func (n *node) recordCounts() {
	counts := eventlog.Counts{ReceiveDropCount: n.vswitch.ReceiveDropCount()}
	counts.SetUnmarked(n.vswitch.Counters())
	n.world.ledger.RecordTracer(&eventlog.TracerEvent{Kind: eventlog.CountsChanged, Switch: n.id, Counts: counts})
}
