// Package vswitch is the forwarding logic of the lab's stand-in switch. It has no sockets or goroutines of its own,
// and is deterministic for a given Config.Seed and order of calls, so it runs on real sockets and on virtual time.
package vswitch

import (
	"errors"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrQueueFull is returned by Underlay.Send when the transmit queue is full.
var ErrQueueFull = errors.New("transmit queue is full")

// Underlay carries the tunnel datagrams of one switch. The switch holds no lock during a call.
type Underlay interface {
	// Send sends datagram, a UDP payload in the encapsulation link, to the switch peer. It must not retain datagram.
	// The switch logs an error as queue_full if it is ErrQueueFull, and as tunnel_error otherwise.
	Send(peer string, link pb.Link, datagram []byte) error
	// DrainReceiveQueue calls done once, after Switch.ReceiveFromTunnel has returned for every datagram that had
	// reached the switch before the call. It must not block.
	DrainReceiveQueue(done func())
}

// PortOutput receives the frames that a switch sends to its ports.
type PortOutput interface {
	// Deliver must not retain frame. It may call the switch, for example to send a reply.
	Deliver(portName string, frame *packet.Frame)
}

// DefaultMaxRuleCount is the default size of the table for the agent's rules.
const DefaultMaxRuleCount = 65536

// Config configures a Switch.
type Config struct {
	ID string
	// Seed determines, together with ID, the draws of faults and the choices of ECMP and load balancers.
	Seed uint64
	// Clock times queues, faults, sessions and ledger events. The agent may have a different one.
	Clock agent.Clock
	// LinkClock times the delay of links, which a pause of the switch must not extend. It defaults to Clock.
	LinkClock agent.Clock
	Underlay  Underlay
	// GetOuterHeader describes the datagrams of tuple that Underlay sends to peer. It, Output and Ledger may be nil.
	GetOuterHeader func(peer string, link pb.Link, tuple flow.Tuple) agent.OuterHeader
	Output         PortOutput
	Ledger         Ledger
	// MaxRuleCount bounds the agent's rules; 0 means DefaultMaxRuleCount.
	MaxRuleCount int
	// ThreadCount is the number of timer callbacks that may forward queued and delayed packets at once; 0 means 1. The
	// packets of a flow stay in order.
	ThreadCount int
}
