package vswitch

import (
	"errors"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The copy indexes of duplicates. Those of fragments are their offsets, which are multiples of 8.
const (
	hopDuplicateIndex  = 1
	linkDuplicateIndex = 2
)

// applyOutputFaults drops or duplicates j inside the hop, and passes each copy to the queue of its output.
func (s *Switch) applyOutputFaults(j *job) {
	if fault := s.drawFault(j, faultPoint{kind: FaultDrop}); fault != nil {
		s.discard(j, SiteHop, loss{counter: lostToFaults, faultID: fault.ID, drop: agent.Drop{
			Reason: fault.Reason, RuleID: fault.RuleID, RuleGroup: fault.RuleGroup, RuleText: fault.RuleText,
			Queue: fault.Queue, MTU: uint32(fault.MTU),
		}})
		return
	}
	position := pb.Queue_transmit
	if j.nextHop.Link == pb.Link_vm_port {
		position = pb.Queue_vm_nic
	}
	if s.drawFault(j, faultPoint{kind: FaultDuplicate}) != nil {
		s.enqueue(s.duplicate(j, hopDuplicateIndex), position, j.outputQueue, stageOutput)
	}
	s.enqueue(j, position, j.outputQueue, stageOutput)
}

func (s *Switch) duplicate(j *job, copyIndex int) *job {
	s.count(j, created)
	return s.startCopy(newJob(j.frame.Bytes), j, copyIndex)
}

func (s *Switch) outputToPort(j *job) {
	if j.visit.IsLogged() {
		s.hookMutex.RLock()
		defer s.hookMutex.RUnlock()
	}
	if j.frame.Label.Generated && !j.frame.Verify() {
		s.counters[altered].Add(1)
	}
	s.count(j, toPorts)
	s.countPacket(j, EventDelivered, "")
	if s.isRecorded(j) {
		s.config.Ledger.Record(s.newOutputEvent(j, EventDelivered, true))
	}
	// The hook comes first, because Deliver cannot fail and may send the guest's reply.
	if j.datapath != nil {
		j.datapath.agent.LeaveToPort(j.visit, j.nextHop.Port, j.nextHop.Link, j.getHookPacket())
	}
	if !j.isProbe() && s.config.Output != nil {
		s.config.Output.Deliver(j.nextHop.Port, &j.frame)
	}
	s.finish(j)
}

// isProbe also recognizes a probe whose mark was lost, and one from a switch that sets no label.
func (j *job) isProbe() bool {
	return j.frame.Label.Probe || j.hasProbeProtocol || j.visit.IsMarked() && j.visit.Mark().Probe
}

func (s *Switch) outputToTunnel(j *job) {
	if j.visit.IsLogged() {
		s.hookMutex.RLock()
		defer s.hookMutex.RUnlock()
	}
	overhead := packet.GetMarkOverhead(j.nextHop.Link)
	canCarryMark := overhead != 0 && j.frame.Size()+overhead <= j.nextHop.MTU
	sentMark := j.visit.AppendMark(j.sentMark[:0])
	// Without an agent, and at the last hop index, there is no mark to send.
	if j.isProbe() && (!canCarryMark || (len(sentMark) == 0 && j.inputMark == MarkIntact)) {
		s.withholdProbe(j)
		return
	}
	if len(sentMark) == 0 || !canCarryMark {
		s.transmit(j, nil, true)
		return
	}
	if j.swapIDs {
		swapIDs(sentMark)
	}
	s.transmit(j, s.applyMarkFaults(j, sentMark, false), true)
}

// withholdProbe logs a leave without a mark. An error record was rejected: it would blame a hop that forwards the
// tenant's packets.
func (s *Switch) withholdProbe(j *job) {
	s.reportLeave(j, nil)
	if s.isRecorded(j) {
		event := s.newOutputEvent(j, EventWithheld, true)
		event.Mark = MarkAbsent
		s.config.Ledger.Record(event)
	}
	s.finish(j)
}

func (s *Switch) reportLeave(j *job, sentMark []byte) {
	if j.datapath != nil {
		j.datapath.agent.LeaveToTunnel(j.visit, j.nextHop.Peer, j.nextHop.Link, sentMark, j.getHookPacket())
	}
}

// transmit sends j through the faults of its link. isOriginal is false for a duplicate that the link made, of which
// the agent knows nothing.
func (s *Switch) transmit(j *job, sentMark []byte, isOriginal bool) {
	var markBuffer [mark.Size]byte
	var linkMark []byte
	if sentMark != nil {
		linkMark = s.applyMarkFaults(j, append(markBuffer[:0], sentMark...), true)
	}
	j.datagram = packet.Tunnel{Link: j.nextHop.Link, Network: j.frame.Flow.Network, Mark: linkMark, IsProbe: j.isProbe()}.Append(j.datagram[:0])
	j.datagram = append(j.datagram, j.frame.Bytes...)
	if fault := s.drawFault(j, faultPoint{kind: FaultTakeover, onLink: true}); fault != nil {
		j.receiver = fault.Receiver
		s.countPacket(j, EventDisplaced, j.nextHop.Peer)
	}
	var event Event
	if j.truth.isMarked() {
		nextTruth := j.getNextTruth()
		j.datagram = nextTruth.appendTrailer(j.datagram)
		event = s.newOutputEvent(j, EventSent, isOriginal)
		event.NextVisitID, event.Mark, event.LinkMark = nextTruth.visitID, getMarkState(sentMark), getMarkState(linkMark)
		event.Receiver = j.receiver
	}

	dropFault, delay := s.drawFault(j, faultPoint{kind: FaultDrop, onLink: true}), s.drawDelay(j, true)
	isSentNow := isOriginal && dropFault == nil && delay == 0
	if isSentNow {
		if err := s.config.Underlay.Send(j.getReceiver(), j.nextHop.Link, j.datagram); err != nil {
			s.discard(j, SiteHop, newSendLoss(err))
			return
		}
		s.count(j, toTunnels)
	}
	s.countPacket(j, EventSent, j.getReceiver())
	if isOriginal {
		s.reportLeave(j, sentMark)
	}
	if s.isRecorded(j) {
		s.config.Ledger.Record(event)
	}
	if isOriginal && s.drawFault(j, faultPoint{kind: FaultDuplicate, onLink: true}) != nil {
		s.transmit(s.duplicate(j, linkDuplicateIndex), sentMark, false)
	}
	switch {
	case isSentNow:
		s.countOvertaking(j, stageLink)
		s.finish(j)
	case dropFault != nil:
		s.discard(j, SiteLink, loss{counter: lostToFaults, faultID: dropFault.ID})
	default:
		s.holdOrResume(j, delay, stageLink)
	}
}

// sendFromLink sends a datagram whose leave is already logged.
func (s *Switch) sendFromLink(j *job) {
	if err := s.config.Underlay.Send(j.getReceiver(), j.nextHop.Link, j.datagram); err != nil {
		s.discard(j, SiteLink, loss{counter: lostToErrors})
		return
	}
	s.count(j, toTunnels)
	s.finish(j)
}

func newSendLoss(err error) loss {
	if errors.Is(err, ErrQueueFull) {
		return loss{drop: agent.Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_transmit}, counter: lostToErrors}
	}
	return loss{drop: agent.Drop{Reason: pb.DropReason_tunnel_error}, counter: lostToErrors}
}

// applyMarkFaults changes encodedMark in place and returns it, or returns nil if a fault strips it.
func (s *Switch) applyMarkFaults(j *job, encodedMark []byte, onLink bool) []byte {
	if s.drawFault(j, faultPoint{kind: FaultStripMark, onLink: onLink}) != nil {
		return nil
	}
	if s.drawFault(j, faultPoint{kind: FaultSwapID, onLink: onLink}) != nil {
		swapIDs(encodedMark)
	}
	if fault := s.drawFault(j, faultPoint{kind: FaultCorruptMark, onLink: onLink}); fault != nil {
		bitIndex := fault.drawNumber(j) % (8 * mark.Size)
		encodedMark[bitIndex/8] ^= 1 << (bitIndex % 8)
	}
	return encodedMark
}

func swapIDs(encodedMark []byte) {
	slices.Reverse(encodedMark[mark.PacketIDOffset:][:mark.PacketIDSize])
	slices.Reverse(encodedMark[mark.TagOffset:][:mark.TagSize])
}
