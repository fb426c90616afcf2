// Package ledger is the stand-in network's own account of what happened to packets, rules and records. It is
// the ground truth of a lab run, and the product never sees it.
package ledger

import (
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Time is nanoseconds on the lab's Clock, which injected clock faults do not change. 0 stands for no time.
type Time int64

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Action is what a switch did with a packet.
type Action string

// The actions. A packet that was Sent and never Arrived is lost on the link even without a LostInbound or LostOutbound.
const (
	// Marked is the arrival from the port Peer at the first hop. Later fragments of the datagram repeat it.
	Marked Action = "marked"
	// Arrived is the arrival from the switch Peer.
	Arrived Action = "arrived"
	// Sent is a successful send to the switch Peer.
	Sent Action = "sent"
	// Delivered is the exit through the port Peer, to a VM or out of the cloud. A probe is consumed there.
	Delivered Action = "delivered"
	// Withheld ends a probe whose tunnel to Peer cannot carry the mark. It is not a loss.
	Withheld Action = "withheld"
	// Dropped is a discard inside the switch.
	Dropped Action = "dropped"
	// LostOutbound is an injected loss on the link to Peer, after Sent.
	LostOutbound Action = "lost_outbound"
	// LostInbound is a loss on the link from Peer or in the receiving NIC, in place of Arrived.
	LostInbound Action = "lost_inbound"
	// Entered is any arrival from a port. Only FlowCounts have it.
	Entered Action = "entered"
	// Displaced is a packet that changed places with a marked one, or that a loop or a takeover sent another way, inside
	// the switch or on its link with Peer. Only FlowCounts have it.
	Displaced Action = "displaced"
	// PossiblyDisplaced is a packet that is Displaced at the next hop or link, but may have changed places at this one: the
	// switch counts it a little later than a capture shows it. Only FlowCounts have it.
	PossiblyDisplaced Action = "possibly_displaced"
	// LateGap concerns no packet, and only stands for a sequence number in Epoch.GapTimes.
	LateGap Action = "gap"
)

// GetRecordKind returns the kind of the record that an agent makes for a.
func (a Action) GetRecordKind() pb.EventKind {
	switch a {
	case Marked, Arrived:
		return pb.EventKind_arrive
	case Sent, Delivered, Withheld:
		return pb.EventKind_leave
	default:
		return pb.EventKind_error
	}
}

// Detail is the part of an Event that many packets share. It is comparable.
type Detail struct {
	Action Action `json:"action"`
	// HopIndex is the number of switches that the packet had passed before this one.
	HopIndex uint8  `json:"hop_index"`
	Peer     string `json:"peer,omitempty"`
	// Receiver is set with Sent if another switch had taken over the address of Peer.
	Receiver string `json:"receiver,omitempty"`
	// Reply is set with Marked if the packet belongs to the reply direction of its flow.
	Reply bool `json:"reply,omitempty"`
	// HookDuration is set with Marked: the packet was marked at most this long before the event's time, rounded down
	// to milliseconds. It is not 0 only if the switch was held up while it marked the packet.
	HookDuration time.Duration `json:"hook_duration,omitempty"`
	// MarkMissing is set with Arrived and Sent if the packet had no valid mark, and IsCompact if it had the compact one.
	MarkMissing bool `json:"mark_missing,omitempty"`
	IsCompact   bool `json:"is_compact,omitempty"`
	// IsDeferred is set if the agent decided only afterwards whether to log the event. Epoch is then set only if the record was handed over.
	IsDeferred bool `json:"is_deferred,omitempty"`
	// Epoch is the epoch in which the agent numbered a record for this event, or 0 if it made no record.
	Epoch uint64 `json:"epoch,omitempty"`
	// The range of the original IP payload. A FragmentLength of 0 extends to its end.
	FragmentOffset uint16 `json:"fragment_offset,omitempty"`
	FragmentLength uint16 `json:"fragment_length,omitempty"`

	// Reason is set with Dropped: unknown for a silent drop. LostInbound has queue_full if the NIC was the cause.
	Reason    pb.DropReason `json:"reason,omitempty"`
	RuleID    string        `json:"rule_id,omitempty"`
	RuleGroup string        `json:"rule_group,omitempty"`
	Queue     pb.Queue      `json:"queue,omitempty"`
	MTU       uint32        `json:"mtu,omitempty"`
}

// Event is one action on one copy or fragment of a marked packet. It keeps the packet's identity after the mark is lost.
type Event struct {
	Time        Time
	DetailIndex uint32
	PacketID    mark.PacketID
}

// Rule is one installation of a rule in the datapath.
type Rule struct {
	// ID is the agent's Rule.ID.
	ID uint64 `json:"id"`
	// A rule with neither IsLogRule nor IsCountRule is a sample rule.
	IsLogRule   bool `json:"is_log_rule,omitempty"`
	IsCountRule bool `json:"is_count_rule,omitempty"`
	// IsPortRule is set for the count rule of a delivery counter.
	IsPortRule  bool `json:"is_port_rule,omitempty"`
	RequestTime Time `json:"request_time"`
	// LiveTime is 0 if the rule never became live.
	LiveTime Time `json:"live_time,omitempty"`
	// EndTime is the time of the removal, the refusal or the restart. It is 0 while the rule is installed.
	EndTime Time `json:"end_time,omitempty"`
	Refused bool `json:"refused,omitempty"`
}

// Hop is all that one switch did for one trace, across restarts. It is not safe for concurrent use.
type Hop struct {
	Tag      mark.Tag `json:"tag"`
	SwitchID string   `json:"switch_id"`
	Details  []Detail `json:"details,omitempty"`
	Events   Events   `json:"events,omitempty"`
	Rules    []Rule   `json:"rules,omitempty"`
	Epochs   []*Epoch `json:"epochs,omitempty"`
	// EqualPackets has each packet that left with the compact mark and the fingerprint of an earlier one, after that one.
	EqualPackets [][2]mark.PacketID `json:"equal_packets,omitempty"`
	// ForeignEquals has, for each record of a compact arrival that was of no marked packet, a marked packet that arrived with its fingerprint.
	ForeignEquals []mark.PacketID `json:"foreign_equals,omitempty"`
	// Collectors names every collector that subscribed to the trace here.
	Collectors []string `json:"collectors,omitempty"`
	// Drivers has each state machine of those collectors. A collector has one at a time.
	Drivers []Driver `json:"drivers,omitempty"`
	// RequestTimes are when requests for the trace entered the faults of a connection, if the switch had any.
	// LostMessageTimes are when a fault discarded a request or a record batch.
	RequestTimes     []Time `json:"request_times,omitempty"`
	LostMessageTimes []Time `json:"lost_message_times,omitempty"`
	// SamplerRequests are the requests that changed the limits of a sampler, in the order of their arrival.
	SamplerRequests []SamplerRequest `json:"sampler_requests,omitempty"`
}

// AddEvent records that the switch did detail to packetID at eventTime.
func (h *Hop) AddEvent(eventTime Time, packetID mark.PacketID, detail Detail) {
	detailIndex := len(h.Details) - 1
	for detailIndex >= 0 && h.Details[detailIndex] != detail {
		detailIndex--
	}
	if detailIndex < 0 {
		detailIndex = len(h.Details)
		h.Details = append(h.Details, detail)
	}
	h.Events = append(h.Events, Event{Time: eventTime, DetailIndex: uint32(detailIndex), PacketID: packetID})
}

// Switch is what one switch did apart from single traces. A switch with nothing to report needs none.
type Switch struct {
	SwitchID string `json:"switch_id"`
	// StandingRules are the log rules for all tags.
	StandingRules []Rule `json:"standing_rules,omitempty"`
	// RestartTimes are the times at which the agent lost its rules and records.
	RestartTimes []Time `json:"restart_times,omitempty"`
	// BlockedDialTimes are the starts of the connection attempts that timed out because of a fault.
	BlockedDialTimes []Time `json:"blocked_dial_times,omitempty"`
	// Stalls are the long times in which the switch's thread did not run or a drain of its receive queue waited, with or without an injected fault.
	Stalls []Stall `json:"stalls,omitempty"`
	// ReceiveDropCount counts packets of any tenant that the NIC or the socket discarded.
	ReceiveDropCount uint64 `json:"receive_drop_count,omitempty"`
	PeakBufferBytes  uint64 `json:"peak_buffer_bytes,omitempty"`

	// UnmarkedEnteredCount counts unmarked packets before the agent's arrival hook, and the extra copies and
	// fragments that the switch made. UnmarkedExitedCount counts those that it then sent, delivered, reassembled or
	// discarded because of a table or an injected fault. The difference is lost to tracing.
	UnmarkedEnteredCount uint64 `json:"unmarked_entered_count,omitempty"`
	UnmarkedExitedCount  uint64 `json:"unmarked_exited_count,omitempty"`
	// AlteredCount counts packets that reached a port with bytes that no table or fault changed.
	AlteredCount uint64 `json:"altered_count,omitempty"`
}

// Stall is a time in which a switch forwarded nothing.
type Stall struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Ledger is the account of any number of switches.
type Ledger struct {
	Switches []*Switch
	// Hops has at most one entry for each tag and switch.
	Hops []*Hop
	// Flows has at most one entry for each FlowPoint.
	Flows []*FlowCounts
}

// Part selects the hops of every Count-th tag, so that a ledger larger than memory can be judged in Count steps.
type Part struct {
	Index, Count int
	// Tags, unless it is nil, leaves out every other tag.
	Tags map[mark.Tag]bool
}

// Contains reports whether the hops of tag belong to p.
func (p Part) Contains(tag mark.Tag) bool {
	return int(tag%mark.Tag(p.Count)) == p.Index && (p.Tags == nil || p.Tags[tag])
}
