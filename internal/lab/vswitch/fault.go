package vswitch

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FaultKind is the effect of a Fault.
type FaultKind string

// The kinds of fault. Those that allow OnLink say so.
const (
	// FaultDrop discards the packet. It logs Reason with RuleID, RuleGroup, RuleText, Queue and MTU, or nothing if
	// Reason is unspecified or OnLink is set.
	FaultDrop FaultKind = "drop"
	// FaultExhaustQueue passes the packet through a queue of its own with QueueLimit, at the position of Queue.
	// A zero QueueLimit is a queue that other traffic keeps full. The receive queue precedes the agent's hooks
	// and takes only packets from tunnels.
	FaultExhaustQueue FaultKind = "exhaust_queue"
	// FaultDelay holds the packet for Delay plus a uniform random part of Jitter. It allows OnLink.
	FaultDelay FaultKind = "delay"
	// FaultDuplicate sends the packet twice. It allows OnLink.
	FaultDuplicate FaultKind = "duplicate"
	// FaultFragment splits the packet into fragments of at most MTU bytes, or into two if MTU is 0, whatever its IP
	// version and its don't-fragment flag.
	FaultFragment FaultKind = "fragment"
	// FaultSwapID reverses the bytes of both ID fields of a 16-byte mark. It allows OnLink.
	FaultSwapID FaultKind = "swap_id"
	// FaultStripMark removes the mark, of either kind. It allows OnLink.
	FaultStripMark FaultKind = "strip_mark"
	// FaultResetTTL is an underlay that resets the outer TTL, which removes a compact mark. It needs OnLink.
	FaultResetTTL FaultKind = "reset_ttl"
	// FaultFalseMark gives the packet an outer TTL in the range of the compact mark. It needs OnLink.
	FaultFalseMark FaultKind = "false_mark"
	// FaultRetransmit makes the guest send a packet from a port once more, after Delay plus a uniform random part of Jitter.
	FaultRetransmit FaultKind = "retransmit"
	// FaultCorruptMark inverts one bit of a 16-byte mark. It allows OnLink.
	FaultCorruptMark FaultKind = "corrupt_mark"
	// FaultRewrite applies stateful source NAT with SourcePool. A zero SourcePool changes only the source port.
	FaultRewrite FaultKind = "rewrite"
	// FaultReroute forwards the packet to one of NextHops instead of its route's.
	FaultReroute FaultKind = "reroute"
	// FaultLoop makes the packet alternate between this switch and the previous one until its TTL expires. At the
	// first hop the loop is with the next switch.
	FaultLoop FaultKind = "loop"
	// FaultTakeover delivers to Receiver what the switch sends to NextHop, as when a tunnel address moves to a standby.
	// It needs OnLink.
	FaultTakeover FaultKind = "takeover"
)

// Fault is a network fault in one switch, or on the links from it. Unless it has a MarkCount, whether it applies
// to a packet never depends on marks.
type Fault struct {
	// ID is the key for Switch.InjectFault and Switch.ClearFault, and appears in ledger events.
	ID   string    `json:"id"`
	Kind FaultKind `json:"kind"`
	// OnLink applies the fault on the tunnel from this switch, after the agent has logged the leave.
	OnLink bool `json:"on_link,omitempty"`

	// Flows, PreviousHop, NextHop, MinSize, MaxSize and LaterFragmentsOnly select packets; a zero field selects all.
	Flows []packet.FlowID `json:"flows,omitempty"`
	// PreviousHop and NextHop are switch IDs or port names. NextHop is invalid with FaultRewrite and with the
	// receive queue, which precede routing.
	PreviousHop string `json:"previous_hop,omitempty"`
	NextHop     string `json:"next_hop,omitempty"`
	// MinSize and MaxSize are inclusive bounds on the size of the IP packet.
	MinSize            int  `json:"min_size,omitempty"`
	MaxSize            int  `json:"max_size,omitempty"`
	LaterFragmentsOnly bool `json:"later_fragments_only,omitempty"`
	// TCPFlags selects the TCP packets that have all of these flags.
	TCPFlags uint8 `json:"tcp_flags,omitempty"`
	// PacketInterval, unless it is 0, selects only every PacketInterval-th of the packets that the other fields select.
	PacketInterval int `json:"packet_interval,omitempty"`
	// MarkCount, unless it is 0, ends the fault when it has applied to that many marked packets.
	MarkCount int `json:"mark_count,omitempty"`
	// Probability applies to each selected packet independently. It is above 0 and at most 1.
	Probability float64 `json:"probability"`
	// The fault starts StartAfter after its injection and lasts for Duration, or until it is cleared if Duration is 0.
	StartAfter time.Duration `json:"start_after,omitempty"`
	Duration   time.Duration `json:"duration,omitempty"`

	Reason     pb.DropReason `json:"reason,omitempty"`
	RuleID     string        `json:"rule_id,omitempty"`
	RuleGroup  string        `json:"rule_group,omitempty"`
	RuleText   string        `json:"rule_text,omitempty"`
	Queue      pb.Queue      `json:"queue,omitempty"`
	QueueLimit QueueLimit    `json:"queue_limit,omitzero"`
	MTU        int           `json:"mtu,omitempty"`
	Delay      time.Duration `json:"delay,omitempty"`
	Jitter     time.Duration `json:"jitter,omitempty"`
	SourcePool SourcePool    `json:"source_pool,omitzero"`
	NextHops   []NextHop     `json:"next_hops,omitempty"`
	Receiver   string        `json:"receiver,omitempty"`
}
