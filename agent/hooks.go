package agent

import (
	"math/bits"
	"time"
	"unique"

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
	// TCPFlags is the flags byte of a TCP header. Bit 0 is FIN.
	TCPFlags uint8
	// IsFlooded is set for a leave to a tunnel or an external port if the switch knows no port for a unicast destination, and
	// floods the packet.
	// MayBeFlooded is set if the datapath cannot tell. A peer is then named only if the inventory puts it on the packet's path.
	IsFlooded, MayBeFlooded bool
	// IsAddressed is set for ArriveFromTunnel if the frame's destination is this switch, or known to be behind its external
	// port. Without it, a gateway's outcome says nothing about a packet that was flooded to it.
	IsAddressed bool
	// IsOuterFragment is set for ArriveFromTunnel by a datapath that calls it for the first fragment of a tunnel packet.
	IsOuterFragment bool
	// IsUnread is set for a leave to a VM's port whose guest has stopped reading, as while it is paused. That is no delivery.
	IsUnread bool
	// IsCountedAsUnmarked is set for LeaveToTunnel of a packet that lost its mark, if the datapath reports the sent bytes in
	// another call, as an unmarked packet. This call then only logs it.
	IsCountedAsUnmarked bool
	// HasCompactMark is set for ArriveFromTunnel if mark.IsCompactTTL is true of the outer TTL, and for LeaveToTunnel if the
	// packet was sent with mark.CompactTTL. It is used only with Config.HasCompactMarks, and only without a 16-byte mark.
	HasCompactMark bool
	// HopLimit is the TTL or hop limit of the tenant's packet on the link, or 0 if it is unknown. It is used only with HasCompactMark,
	// and tells the turns of a loop apart.
	HopLimit uint8
	// EchoIdentifier is that of an ICMP or ICMPv6 echo request or reply, and 0 for any other packet. Behind a source NAT,
	// it alone separates the pings of several clients.
	EchoIdentifier uint16
	// SegmentCount is the number of packets on the wire that a buffer with segmentation offload stands for, and 0 for
	// any other packet. Size is that of one segment. A mark belongs to the last segment only.
	SegmentCount uint16
	// SegmentPayloadSize is the TCP data in each segment but the last, in bytes. It is used only with SegmentCount.
	SegmentPayloadSize uint16
	// Fingerprint is the result of fingerprint.Compute, for a buffer that of its first segment. If it is 0, Fingerprinter is
	// asked when necessary. They are used only on tunnels, and with Config.HasFingerprints.
	Fingerprint   uint32
	Fingerprinter Fingerprinter
	// OuterHeader may be set for LeaveToTunnel of a marked packet. A verdict then narrows a lossy link down to physical paths.
	OuterHeader *OuterHeader
	// ConcurrentCount may be set for the leave of a marked packet. It is as in pb.Event.
	ConcurrentCount uint16
	// SiblingCount is the number of other segments whose outer TTL changes with the compact mark of this one. It is used for
	// ArriveMarked and LeaveToTunnel.
	SiblingCount uint16
	// FlowCounter is used only with Config.Offload.
	FlowCounter FlowCounter
	// ReceiveDelay is how long the packet waited in this switch before ArriveFromTunnel, or 0 if that is unknown.
	// Without it, a backlog of this switch looks like a link that exceeds the transit bound.
	ReceiveDelay time.Duration
	// Time, unless it is 0, dates the record on Config.Clock, for a datapath that calls the hooks afterwards. The
	// time of an arrival must precede the send, and must follow every Drain call that finished without the packet.
	Time time.Duration
}

func (p *Packet) getSegmentCount() uint64 { return uint64(max(p.SegmentCount, 1)) }

// Drop is the cause of a discard. See pb.Drop for the fields.
type Drop struct {
	Reason                      pb.DropReason
	RuleID, RuleGroup, RuleText string
	Queue                       pb.Queue
	MTU                         uint32
	IsRuleUnknown               bool
	RuleName, AllowGroups       string
	IsDefaultDeny               bool
	Detail                      string
	TunnelPeer                  string
}

// ArriveFromPort is called for each packet from a VM or from outside the cloud, before any ACL. It may mark the packet.
func (a *Agent) ArriveFromPort(port PortID, packet *Packet) Visit {
	visit := a.samplePacket(port, packet)
	if visit.IsMarked() || a.portHopCounters.isEmpty() {
		return visit
	}
	return countEntry(&a.portHopCounters, uint32(port), "", packet)
}

func (a *Agent) samplePacket(port PortID, packet *Packet) Visit {
	if a.flowCounters.isEmpty() && a.samplerTable.isEmpty() && a.connections.isEmpty() || packet.FragmentOffset != 0 {
		return Visit{}
	}
	if !a.connections.isEmpty() {
		a.noteReply(port, packet)
	}
	counted := flowCount{point: countingPoint{kind: pb.EventKind_arrive, port: port}}
	var slot *flowSlot[flowCounter]
	var key flowKey
	if !a.flowCounters.isEmpty() {
		a.samplerTable.prefetchSlots(uint32(port), &packet.Flow)
		slot, key = a.findFlowSlot(&counted.point, packet)
	}
	var matches groupMatches
	a.matchGroups(&matches, port, packet)
	if counted.add(slot, key, packet.getSegmentCount()); !matches.needsOffer {
		return Visit{}
	}
	visit := a.offerToGroups(matches.groups[:min(matches.count, maxMatchedGroupCount)], matches.now, &counted, packet)
	if visit.trace != nil {
		a.openReturnCounter(visit, packet)
	}
	return visit
}

// ArriveAsProbe is called for the packet that the datapath built for probe. If the result is not marked, the
// datapath must discard the packet without calling another hook.
func (a *Agent) ArriveAsProbe(probe Probe, packet *Packet) Visit {
	a.lockForHook()
	defer a.unlock()
	a.stalls.notePacket(a.now())
	probe.sampler.matchedCount++
	return a.markPacket(probe.sampler, flowCount{point: countingPoint{kind: pb.EventKind_arrive, port: probe.Port}, isProbe: true}, packet)
}

// ArriveAsFragment is called, in place of ArriveFromPort, for a later fragment of a datagram whose first fragment
// arrived from a port with the visit first. The fragment shares that packet's mark.
func (a *Agent) ArriveAsFragment(first Visit, packet *Packet) Visit {
	if first.trace != nil {
		a.lockForHook()
		defer a.unlock()
		if sampler, found := first.trace.findSampler(first.Mark().PacketID); found {
			a.appendRecord(first, sampler.makeArriveEvent(), flowCount{}, packet)
		}
	}
	return first
}

// ArriveFromTunnel is called for each packet from the switch peer, before anything can discard it.
// encodedMark is the mark in its tunnel header, or nil.
func (a *Agent) ArriveFromTunnel(peer string, link pb.Link, encodedMark []byte, packet *Packet) Visit {
	if packet.ReceiveDelay >= receiveDelayThreshold {
		a.noteReceiveDelay(packet.ReceiveDelay)
	}
	if encodedMark != nil {
		return a.logTunnelArrival(peer, link, encodedMark, packet)
	}
	var visit Visit
	if packet.HasCompactMark && a.config.HasCompactMarks {
		described := packet.resolveFingerprint()
		visit = a.arriveCompact(makeArrival(peer, link, packet), &described)
		if a.keepFingerprints(tunnelEnd{peer: peer}, &described, visit.IsMarked()); visit.IsMarked() {
			a.keepClaimedArrival(peer, &described)
		}
	} else {
		a.keepFingerprints(tunnelEnd{peer: peer}, packet, false)
		if !a.flowCounters.isEmpty() {
			a.countUnmarked(pb.EventKind_arrive, peer, packet)
		}
	}
	if visit.isClaimed() {
		a.countRequested(tunnelEnd{peer: peer}, packet, countedAsCompact)
		return visit
	}
	a.countRequested(tunnelEnd{peer: peer}, packet, countedAsPacket)
	if !a.tunnelHopCounters.isEmpty() {
		visit.counts = countEntry(&a.tunnelHopCounters, packet.Flow.Network, peer, packet).counts
	}
	return visit
}

func makeArrival(peer string, link pb.Link, packet *Packet) event {
	arrival := event{kind: pb.EventKind_arrive, link: link, peer: peer, isAddressed: packet.IsAddressed, isOuterFragment: packet.IsOuterFragment}
	if packet.ReceiveDelay >= receiveDelayThreshold {
		arrival.receiveDelayExponent = uint8(bits.Len64(uint64(packet.ReceiveDelay / time.Millisecond)))
	}
	return arrival
}

func (a *Agent) logTunnelArrival(peer string, link pb.Link, encodedMark []byte, packet *Packet) Visit {
	parsed, err := mark.Parse(encodedMark)
	if err != nil || parsed.Tag == 0 {
		a.noteCorruptMark(&packet.Flow)
		return a.ArriveFromTunnel(peer, link, nil, packet)
	}
	a.keepFingerprints(tunnelEnd{peer: peer}, packet, true)
	counted := a.countVisit(newVisit(nil, parsed), countingPoint{kind: pb.EventKind_arrive, peer: peer}, packet)
	a.lockForHook()
	defer a.unlock()
	t := a.traces[parsed.Tag]
	if t == nil && a.standingRule.state == ruleLive {
		t = a.createTrace(parsed.Tag, a.config.Retention)
	}
	// A deferred hook may report a packet that preceded the rule, and whose discard the datapath therefore missed.
	precedesRule := t != nil && packet.Time != 0 && packet.Time < t.logRule.liveSince
	if t == nil || !t.isArmed() || precedesRule || a.closed {
		return newVisit(nil, parsed)
	}
	visit := newVisit(t, parsed)
	a.prefetchSum = t.prefetchLog()
	a.appendRecord(visit, makeArrival(peer, link, packet), counted, packet)
	if parsed.Flush {
		a.requestWatermark(t)
	}
	return visit
}

// LeaveToTunnel is called for each packet after it was sent to the switch peer. sentMark is the mark in the bytes
// that were sent, or nil.
func (a *Agent) LeaveToTunnel(visit Visit, peer string, link pb.Link, sentMark []byte, packet *Packet) {
	if visit.IsCounted() && packet.FragmentOffset == 0 {
		visit.counts.toTunnel.Add(packet.getSegmentCount())
	}
	// A probe that cannot keep its mark is discarded, and only logged as a leave.
	isWithheldProbe := visit.fields&probeField != 0 && sentMark == nil
	isCountedAsSent := !packet.IsCountedAsUnmarked && !isWithheldProbe
	if isCountedAsSent {
		kinds := countedAsPacket
		if sentMark != nil {
			kinds |= countedAsMarked
		} else if a.isSentCompact(visit, packet) {
			kinds |= countedAsMarked | countedAsCompact
		}
		a.countRequested(tunnelEnd{peer: peer, sent: true}, packet, kinds)
	}
	if !a.rings.isEmpty() && isCountedAsSent {
		a.keepFingerprints(tunnelEnd{peer: peer, sent: true}, packet, (sentMark != nil && isValidMark(sentMark)) || a.isSentCompact(visit, packet))
	}
	if visit.IsMarked() {
		a.handleLeave(visit, peer, link, sentMark, packet)
	} else if !a.flowCounters.isEmpty() {
		a.countUnmarked(pb.EventKind_leave, peer, packet)
	}
}

func (a *Agent) isSentCompact(visit Visit, packet *Packet) bool {
	return packet.HasCompactMark && visit.IsMarked() && a.config.HasCompactMarks
}

func isValidMark(encodedMark []byte) bool {
	parsed, err := mark.Parse(encodedMark)
	return err == nil && parsed.Tag != 0
}

// handleLeave counts the leave of a marked packet to a tunnel or a port, and logs it if visit is logged.
func (a *Agent) handleLeave(visit Visit, peer string, link pb.Link, sentMark []byte, packet *Packet) {
	counted := a.countVisit(visit, countingPoint{kind: pb.EventKind_leave, peer: peer}, packet)
	if !visit.IsLogged() {
		return
	}
	departure := event{kind: pb.EventKind_leave, link: link, peer: peer, isFlooded: packet.IsFlooded && link != pb.Link_vm_port, isUnread: packet.IsUnread, concurrentCount: packet.ConcurrentCount}
	if !departure.isAtPort() {
		if a.config.HasFingerprints {
			described := packet.resolveFingerprint()
			packet = &described
		}
		parsed, err := mark.Parse(sentMark)
		departure.hasCompactMark = sentMark == nil && a.isSentCompact(visit, packet) && packet.getFingerprint() != 0
		if departure.hasCompactMark {
			departure.hopLimit, departure.siblingCount = packet.HopLimit, packet.SiblingCount
		}
		departure.markMissing = !departure.hasCompactMark && (err != nil || parsed != visit.computeNextMark())
		departure.isRouted = !packet.IsFlooded && !packet.MayBeFlooded
	}
	a.logEvent(visit, departure, counted, packet)
}

// LeaveToPort is called for each packet that the port portName has accepted, without its mark. link is pb.Link_vm_port
// or pb.Link_external_port. A probe is logged here and then discarded.
func (a *Agent) LeaveToPort(visit Visit, portName string, link pb.Link, packet *Packet) {
	switch {
	case packet.FragmentOffset != 0 || visit.fields&probeField != 0:
	case visit.trace != nil && a.config.ReportsDeliveriesFirst:
		a.followDelivery(visit.trace, portName, packet)
	case !a.connections.isEmpty() || !a.requestCounters.isEmpty():
		a.noteRequest(portName, packet)
	}
	if visit.IsCounted() && packet.FragmentOffset == 0 {
		visit.counts.toPort.Add(packet.getSegmentCount())
	}
	a.countDelivery(visit, portName, packet)
	if visit.IsMarked() {
		a.handleLeave(visit, portName, link, nil, packet)
	} else if !a.flowCounters.isEmpty() {
		a.countUnmarked(pb.EventKind_leave, portName, packet)
	}
}

// Discard is called when the switch discards a packet and knows why.
func (a *Agent) Discard(visit Visit, drop *Drop, packet *Packet) {
	a.DiscardAtPort(visit, "", drop, packet)
}

// DiscardAtPort is Discard for a copy that was bound for the port portName. A switch that floods or mirrors packets calls
// it, so that another port's rule or queue is not taken for the cause of a loss.
func (a *Agent) DiscardAtPort(visit Visit, portName string, drop *Drop, packet *Packet) {
	if !a.discardCounters.isEmpty() && packet.FragmentOffset == 0 {
		a.countDiscard(packet)
	}
	if !a.flowCounters.isEmpty() && packet.FragmentOffset == 0 && visit.fields&probeField == 0 {
		a.countFlowDiscard(portName, drop, packet)
	}
	if visit.IsLogged() {
		a.logEvent(visit, event{kind: pb.EventKind_error, peer: portName, drop: unique.Make(*drop)}, flowCount{}, packet)
	}
}

// CountReceiveDrops reports count more packets that the NIC discarded before the datapath could parse them.
func (a *Agent) CountReceiveDrops(count uint64) {
	if count > 0 {
		a.receiveDrops.addDrops(a.now(), count)
		if !a.config.ReportsBacklog {
			a.NoteReceiveBacklog(1)
		}
		a.CountDrops(&DroppedPackets{Drop: Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_receive}, Count: count})
	}
}

func (a *Agent) logEvent(visit Visit, logged event, counted flowCount, packet *Packet) {
	a.lockForHook()
	defer a.unlock()
	if logged.kind == pb.EventKind_leave && !logged.isAtPort() {
		logged.outerHeader = counted.internOuterHeader(packet.OuterHeader)
	}
	if visit.IsCompact() {
		a.holdOutcome(visit, logged, counted, packet)
		return
	}
	a.appendRecord(visit, logged, counted, packet)
}
