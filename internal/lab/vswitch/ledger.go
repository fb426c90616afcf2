package vswitch

import (
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Ledger receives the true history of every packet that was marked, even after its mark was removed or corrupted.
// The packet's identity travels in a trailer after the tenant's frame, which no agent sees.
type Ledger interface {
	// Record is called concurrently and with no lock held. It must not block.
	Record(event Event)
	// CountPacket is called like Record, for marked and unmarked packets whose label says that they are counted.
	CountPacket(point FlowPoint, period uint32)
}

// CountPeriod is the time that one packet.Account.Period stands for.
const CountPeriod = 250 * time.Millisecond

// FlowPoint is a position at which the packets of a flow are counted. A fragmented datagram counts as its first fragment.
type FlowPoint struct {
	FlowID packet.FlowID `json:"flow_id"`
	Switch string        `json:"switch"`
	// Kind is EventEntered, EventArrived, EventSent, EventDelivered, EventDisplaced, or EventLost for a loss inside Switch.
	Kind EventKind `json:"kind"`
	// Peer is the other end of the link with EventArrived and EventSent.
	Peer       string `json:"peer,omitempty"`
	IsFiltered bool   `json:"is_filtered,omitempty"`
	// Reason is set with EventLost if the switch reports one to its agent.
	Reason pb.DropReason `json:"reason,omitempty"`
}

// EventKind is what happened to a packet.
type EventKind string

// The kinds of event. A visit to a switch starts with EventMarked or EventArrived, and has one of the other kinds
// for each fragment or duplicate that results.
const (
	// EventMarked is the arrival from a port at which the packet was marked. Peer is the port.
	EventMarked EventKind = "marked"
	// EventArrived is an arrival from the switch Peer. At HopIndex 0 it is a later fragment from the port Peer.
	EventArrived EventKind = "arrived"
	// EventSent is a transmission to the switch Peer. If no later event has its NextVisitID as VisitID, the underlay
	// lost the packet, for example in a full socket buffer or at a killed process.
	EventSent EventKind = "sent"
	// EventDelivered is an output to the port Peer. The packet left the cloud if Link is external_port. A probe is
	// discarded at this point.
	EventDelivered EventKind = "delivered"
	// EventLost is a loss at Site. With SiteLink and SiteReceive it is the only event of its VisitID.
	EventLost EventKind = "lost"
	// EventWithheld ends a probe that cannot be sent to Peer with its mark. It is not a loss: the agent logs a
	// leave without a mark.
	EventWithheld EventKind = "withheld"
	// EventEntered is any arrival from a port. Only a FlowPoint has it.
	EventEntered EventKind = "entered"
	// EventDisplaced is a packet that changed places with a marked one, or that a loop or a takeover sent another way,
	// inside Switch or on its link with Peer. Only a FlowPoint has it.
	EventDisplaced EventKind = "displaced"
)

// Site is the position of a loss.
type Site string

// The sites of a loss.
const (
	// SiteHop is inside Switch, after the arrival.
	SiteHop Site = "hop"
	// SiteLink is between Switch, which logged the leave, and Peer.
	SiteLink Site = "link"
	// SiteReceive is between Peer and the hooks of Switch: a full receive queue (Reason is queue_full), or a switch
	// that is not forwarding.
	SiteReceive Site = "receive"
)

// MarkState is the condition of a packet's mark on a tunnel.
type MarkState string

// The states of a mark. A mark with swapped ID fields is intact.
const (
	MarkIntact  MarkState = "intact"
	MarkCompact MarkState = "compact"
	MarkAbsent  MarkState = "absent"
	MarkCorrupt MarkState = "corrupt"
)

// Event is one entry of the ledger.
type Event struct {
	Kind EventKind `json:"kind"`
	// Time is read from Config.Clock.
	Time time.Duration `json:"time"`
	// HookDuration is set with EventMarked: the packet was marked at most this long before Time, in whole
	// milliseconds, rounded down. It is not 0 only if the thread was held up, for example by preemption.
	HookDuration time.Duration `json:"hook_duration,omitempty"`
	Switch       string        `json:"switch"`
	Tag          mark.Tag      `json:"tag"`
	PacketID     mark.PacketID `json:"packet_id"`
	Probe        bool          `json:"probe,omitempty"`
	FlowID       packet.FlowID `json:"flow_id,omitempty"`
	// HopIndex is the number of switches that the packet had passed before Switch.
	HopIndex uint8 `json:"hop_index"`
	// VisitID is shared by the events of one visit of one copy of the packet. NextVisitID is set with EventSent.
	// Together they form the packet's tree of duplicates and fragments. They are unique within a packet.
	VisitID     uint32 `json:"visit_id"`
	NextVisitID uint32 `json:"next_visit_id,omitempty"`
	// Peer and Link are the previous hop for an arrival, SiteReceive and SiteHop, and the next hop otherwise.
	Peer string  `json:"peer,omitempty"`
	Link pb.Link `json:"link,omitempty"`
	// Receiver is set with EventSent if another switch has taken over the address of Peer.
	Receiver string     `json:"receiver,omitempty"`
	Flow     flow.Tuple `json:"flow"`
	// Size is that of the IP packet. FragmentOffset and FragmentLength are the range of the original IP payload;
	// a FragmentLength of 0 extends to its end.
	Size           uint16 `json:"size"`
	FragmentOffset uint16 `json:"fragment_offset,omitempty"`
	FragmentLength uint16 `json:"fragment_length,omitempty"`
	// Fingerprint is set with EventArrived and EventSent if Mark is MarkCompact.
	Fingerprint uint32 `json:"fingerprint,omitempty"`
	// Mark is the state in which the mark arrived, or with EventSent and EventWithheld the state in which Switch
	// sent it. LinkMark is set with EventSent: the state after the faults of the link.
	Mark     MarkState `json:"mark"`
	LinkMark MarkState `json:"link_mark,omitempty"`
	// Logged reports that the switch called the agent's hook for this event on a visit that the agent logs in Epoch.
	// It is false for a silent drop and for a duplicate that a link made.
	Logged bool   `json:"logged,omitempty"`
	Epoch  uint64 `json:"epoch,omitempty"`
	// IsDeferred replaces Logged if the agent decides later whether it logs the event: for a packet that arrived with a
	// compact mark, and in a datapath with an offload.
	IsDeferred bool `json:"is_deferred,omitempty"`

	// The remaining fields are set with EventLost. Reason is unknown if the switch reports none to its agent.
	Site      Site          `json:"site,omitempty"`
	Reason    pb.DropReason `json:"reason,omitempty"`
	RuleID    string        `json:"rule_id,omitempty"`
	RuleGroup string        `json:"rule_group,omitempty"`
	Queue     pb.Queue      `json:"queue,omitempty"`
	MTU       uint32        `json:"mtu,omitempty"`
	// FaultID is empty if the tables caused the loss, or if the switch was not forwarding.
	FaultID string `json:"fault_id,omitempty"`
}

// Counters counts the tenant packets of a switch that were never marked. A fragment is a packet. While no packet is
// queued, FromPorts + FromTunnels + Created = ToPorts + ToTunnels + the losses. Over a whole idle network,
// ToTunnels - FromTunnels is the number that the underlay lost.
type Counters struct {
	FromPorts   uint64 `json:"from_ports"`
	FromTunnels uint64 `json:"from_tunnels"`
	// Created counts the additional packets from duplication and fragmentation.
	Created   uint64 `json:"created"`
	ToPorts   uint64 `json:"to_ports"`
	ToTunnels uint64 `json:"to_tunnels"`
	// LostToFaults counts losses by an injected fault and in a switch that is not forwarding.
	LostToFaults uint64 `json:"lost_to_faults"`
	// LostToTables counts losses by a route, an ACL, a translation, a port, the TTL or an MTU.
	LostToTables uint64 `json:"lost_to_tables"`
	// LostToQueues counts overflows of the queues in Tables.
	LostToQueues uint64 `json:"lost_to_queues"`
	// LostToErrors counts malformed packets, unknown peers and errors of Underlay.Send.
	LostToErrors uint64 `json:"lost_to_errors"`
	// Altered counts generated packets, marked or not, that reached a port with a wrong checksum or payload.
	Altered uint64 `json:"altered"`
	// Queued is the number of packets that are in the switch now.
	Queued uint64 `json:"queued"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.FromPorts += other.FromPorts
	c.FromTunnels += other.FromTunnels
	c.Created += other.Created
	c.ToPorts += other.ToPorts
	c.ToTunnels += other.ToTunnels
	c.LostToFaults += other.LostToFaults
	c.LostToTables += other.LostToTables
	c.LostToQueues += other.LostToQueues
	c.LostToErrors += other.LostToErrors
	c.Altered += other.Altered
	c.Queued += other.Queued
}
