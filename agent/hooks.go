package agent

import (
	"math/bits"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// receiveDelayThreshold is the least Packet.ReceiveDelay that a record discloses.
const receiveDelayThreshold = 20 * time.Millisecond

// Packet describes a tenant's IP packet as it stands at a hook. The agent keeps no reference to it.
type Packet struct {
	Flow flow.Tuple
	// Size is the length of the IP packet in bytes.
	Size uint16
	// FragmentOffset and FragmentLength are the range of the original IP payload that a fragment holds, in bytes.
	// FragmentLength is 0 in the last fragment and in an unfragmented packet.
	FragmentOffset, FragmentLength uint16
	// ReceiveDelay is how long the packet waited in this switch before ArriveFromTunnel, or 0 if that is unknown.
	// Without it, a backlog of this switch looks like a link that exceeds the transit bound.
	ReceiveDelay time.Duration
	// Time, unless it is 0, dates the record on Config.Clock, for a datapath that calls the hooks afterwards. The
	// time of an arrival must precede the send, and must follow every Drain call that finished without the packet.
	Time time.Duration
}

// Drop is the cause of a discard. See pb.Drop for the fields.
type Drop struct {
	Reason                      pb.DropReason
	RuleID, RuleGroup, RuleText string
	Queue                       pb.Queue
	MTU                         uint32
}

// ArriveFromPort is called for each packet from a VM or from outside the cloud, before any ACL. It may mark the packet.
func (a *Agent) ArriveFromPort(port PortID, packet *Packet) (visit Visit) {
	if a.samplerTable.view.Load() != nil {
		visit = a.samplePacket(port, packet)
	}
	return visit
}

// ArriveAsProbe is called for the packet that the datapath built for probe. If the result is not marked, the
// datapath must discard the packet without calling another hook.
func (a *Agent) ArriveAsProbe(probe Probe, packet *Packet) Visit {
	probe.sampler.spilledCount.Add(1)
	return a.markPacket(probe.sampler, packet)
}

// ArriveAsFragment is called, in place of ArriveFromPort, for a later fragment of a datagram whose first fragment
// arrived from a port with the visit first. The fragment shares that packet's mark.
func (a *Agent) ArriveAsFragment(first Visit, packet *Packet) Visit {
	if first.trace != nil {
		a.mutex.Lock()
		defer a.unlock()
		if sampler, found := first.trace.findSampler(first.Mark().PacketID); found {
			a.appendRecord(first, sampler.makeArriveEvent(), packet)
		}
	}
	return first
}

// ArriveFromTunnel is called for each packet from the switch peer, before anything can discard it.
// encodedMark is the mark in its tunnel header, or nil.
func (a *Agent) ArriveFromTunnel(peer string, link pb.Link, encodedMark []byte, packet *Packet) Visit {
	if encodedMark != nil {
		return a.logTunnelArrival(peer, link, encodedMark, packet)
	}
	a.countPacket(peer, false, &packet.Flow)
	return Visit{}
}

func (a *Agent) logTunnelArrival(peer string, link pb.Link, encodedMark []byte, packet *Packet) Visit {
	parsed, err := mark.Parse(encodedMark)
	if err != nil || parsed.Tag == 0 {
		a.noteCorruptMark(&packet.Flow)
		a.countPacket(peer, false, &packet.Flow)
		return Visit{}
	}
	arrival := event{kind: pb.EventKind_arrive, link: link, peer: peer}
	if packet.ReceiveDelay >= receiveDelayThreshold {
		arrival.receiveDelayExponent = uint8(bits.Len64(uint64(packet.ReceiveDelay / time.Millisecond)))
	}
	a.mutex.Lock()
	defer a.unlock()
	t := a.traces[parsed.Tag]
	if t == nil && a.standingRule.state == ruleLive {
		t = a.createTrace(parsed.Tag, a.config.Retention)
	}
	if t == nil || !t.isArmed() {
		return newVisit(nil, parsed)
	}
	visit := newVisit(t, parsed)
	a.appendRecord(visit, arrival, packet)
	if parsed.Flush {
		a.requestWatermark(t)
	}
	return visit
}

// LeaveToTunnel is called for each packet after it was sent to the switch peer. sentMark is the mark in the bytes
// that were sent, or nil.
func (a *Agent) LeaveToTunnel(visit Visit, peer string, link pb.Link, sentMark []byte, packet *Packet) {
	if visit.trace != nil || a.counterTable.view.Load() != nil {
		a.logTunnelDeparture(visit, peer, link, sentMark, packet)
	}
}

func (a *Agent) logTunnelDeparture(visit Visit, peer string, link pb.Link, sentMark []byte, packet *Packet) {
	a.countPacket(peer, true, &packet.Flow)
	if visit.trace != nil {
		parsed, err := mark.Parse(sentMark)
		markMissing := err != nil || parsed != visit.computeNextMark()
		a.logEvent(visit, event{kind: pb.EventKind_leave, link: link, peer: peer, markMissing: markMissing}, packet)
	}
}

// LeaveToPort is called after a packet was handed, without its mark, to the port portName. link is pb.Link_vm_port
// or pb.Link_external_port. A probe is logged here and then discarded.
func (a *Agent) LeaveToPort(visit Visit, portName string, link pb.Link, packet *Packet) {
	if visit.trace != nil {
		a.logEvent(visit, event{kind: pb.EventKind_leave, link: link, peer: portName}, packet)
	}
}

// Discard is called when the switch discards a packet and knows why.
func (a *Agent) Discard(visit Visit, drop *Drop, packet *Packet) {
	if visit.trace != nil {
		a.logEvent(visit, event{kind: pb.EventKind_error, drop: *drop}, packet)
	}
}

// CountReceiveDrops reports count more packets that the NIC discarded before the datapath could parse them.
func (a *Agent) CountReceiveDrops(count uint64) {
	if count > 0 {
		a.lastReceiveDropTime.Store(int64(a.now()))
		a.receiveDropCount.Add(count)
	}
}

func (a *Agent) logEvent(visit Visit, logged event, packet *Packet) {
	a.mutex.Lock()
	defer a.unlock()
	a.appendRecord(visit, logged, packet)
}
