package vswitch

import (
	"errors"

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
	j.reportPortLeave()
	if !j.isProbe() && s.config.Output != nil {
		s.config.Output.Deliver(j.nextHop.Port, &j.frame)
	}
	s.finish(j)
}

// isProbe also recognizes a probe whose mark was lost, and one from a switch that sets no label.
func (j *job) isProbe() bool {
	return j.frame.Label.Probe || j.hasProbeProtocol || j.getMark().Probe
}

func (s *Switch) outputToTunnel(j *job) {
	if j.visit.IsLogged() {
		s.hookMutex.RLock()
		defer s.hookMutex.RUnlock()
	}
	if chosen, canSend := j.chooseMark(); canSend {
		s.transmit(j, s.applyMarkFaults(j, chosen, false), true)
	} else {
		s.withholdProbe(j)
	}
}

// withholdProbe logs a leave without a mark. An error record was rejected: it would blame a hop that forwards the
// tenant's packets.
func (s *Switch) withholdProbe(j *job) {
	j.reportTunnelLeave(wireMark{})
	if s.isRecorded(j) {
		event := s.newOutputEvent(j, EventWithheld, true)
		event.Mark = MarkAbsent
		s.config.Ledger.Record(event)
	}
	s.finish(j)
}

// transmit sends j through the faults of its link. isOriginal is false for a duplicate that the link made, of which
// the agent knows nothing.
func (s *Switch) transmit(j *job, sent wireMark, isOriginal bool) {
	var markBuffer [mark.Size]byte
	received := s.passLink(j, sent, &markBuffer)
	j.datagram = packet.Tunnel{Link: j.nextHop.Link, Network: j.frame.Flow.Network, Mark: received.encoded, IsProbe: j.isProbe()}.Append(j.datagram[:0])
	j.datagram = append(j.datagram, j.frame.Bytes...)
	if fault := s.drawFault(j, faultPoint{kind: FaultTakeover, onLink: true}); fault != nil {
		j.receiver = fault.Receiver
		s.countPacket(j, EventDisplaced, j.nextHop.Peer)
	}
	var event Event
	next := trailer{outerTTL: s.computeOuterTTL(received, j.getReceiver())}
	if j.truth.isMarked() {
		next.truth = j.getNextTruth()
		event = s.newOutputEvent(j, EventSent, isOriginal)
		event.NextVisitID, event.Mark, event.LinkMark = next.truth.visitID, sent.getState(), received.getState()
		if event.Receiver = j.receiver; sent.isCompact {
			event.Fingerprint = j.frame.ComputeFingerprint()
		}
	}
	j.datagram = next.append(j.datagram)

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
		j.reportTunnelLeave(sent)
	}
	if s.isRecorded(j) {
		s.config.Ledger.Record(event)
	}
	if isOriginal && s.drawFault(j, faultPoint{kind: FaultDuplicate, onLink: true}) != nil {
		s.transmit(s.duplicate(j, linkDuplicateIndex), sent, false)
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
