package vswitch

import (
	"cmp"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// truth is the ledger's identity of a marked packet. On a tunnel it is in the trailer, which no fault touches.
// A stamp in the tenant's payload was rejected: later fragments and the packets of real guests have none, and it cannot say that a packet was marked.
type truth struct {
	tag      mark.Tag // 0 if the packet was never marked.
	visitID  uint32
	packetID mark.PacketID
	hopIndex uint8
}

func (t truth) isMarked() bool { return t.tag != 0 }

// getNextTruth returns the identity with which the next switch receives j.
func (j *job) getNextTruth() truth {
	next := j.truth
	next.hopIndex++
	next.visitID = uint32(mixHash(uint64(next.visitID), uint64(j.copyID)))
	return next
}

// getReceiver returns the switch at which the tunnel to the next hop of j ends.
func (j *job) getReceiver() string { return cmp.Or(j.receiver, j.nextHop.Peer) }

func (s *Switch) isRecorded(j *job) bool { return j.truth.isMarked() && s.config.Ledger != nil }

// newEvent describes j with its previous hop. isReported says that the switch calls a hook for the event.
func (s *Switch) newEvent(j *job, kind EventKind, isReported bool) Event {
	event := Event{
		Kind: kind, Time: s.config.Clock.Now(), Switch: s.config.ID,
		Tag: j.truth.tag, PacketID: j.truth.packetID, HopIndex: j.truth.hopIndex, VisitID: j.truth.visitID,
		Probe: j.frame.Label.Probe, FlowID: j.frame.Label.FlowID,
		Peer: j.previousHop, Link: j.inputLink, Mark: j.inputMark,
		Flow: j.frame.Flow, Size: uint16(j.frame.Size()),
		FragmentOffset: j.frame.FragmentOffset, FragmentLength: j.frame.FragmentLength(),
	}
	switch {
	case !isReported || !j.isMarked() || j.datapath.isRetired.Load():
	case j.offloaded != nil || j.isCompact():
		event.IsDeferred = true
	case j.visit.IsLogged():
		event.Logged, event.Epoch = true, j.visit.Epoch()
	}
	return event
}

// newOutputEvent describes j with its next hop.
func (s *Switch) newOutputEvent(j *job, kind EventKind, isReported bool) Event {
	event := s.newEvent(j, kind, isReported)
	event.Peer, event.Link = cmp.Or(j.nextHop.Peer, j.nextHop.Port), j.nextHop.Link
	return event
}

// countPacket adds j to the ledger's counts of its flow. With EventEntered it first stores the period in j's label.
func (s *Switch) countPacket(j *job, kind EventKind, peer string) {
	s.countPacketAt(j, FlowPoint{Kind: kind, Peer: peer})
}

// countPacketAt is countPacket for point, which needs only the fields that j does not give.
func (s *Switch) countPacketAt(j *job, point FlowPoint) {
	label := j.frame.Label
	if !j.isCounted() || s.config.Ledger == nil {
		return
	}
	if point.Kind == EventEntered {
		label.Account.Period = uint32(s.config.Clock.Now() / CountPeriod)
		j.frame.SetLabel(label)
	}
	point.FlowID, point.Switch, point.IsFiltered = label.FlowID, s.config.ID, label.Account.IsFiltered
	s.config.Ledger.CountPacket(point, label.Account.Period)
}

func (s *Switch) recordArrival(j *job) {
	s.countPacket(j, EventArrived, j.previousHop)
	if !s.isRecorded(j) {
		return
	}
	event := s.newEvent(j, EventArrived, true)
	if event.Mark == MarkCompact {
		event.Fingerprint = j.frame.ComputeFingerprint()
	}
	s.config.Ledger.Record(event)
}

func (s *Switch) recordLoss(j *job, site Site, cause *loss, isReported bool) {
	if site == SiteHop || site == SiteReceive && j.inputPort != 0 {
		point := FlowPoint{Kind: EventLost}
		if isReported {
			point.Reason = cause.drop.Reason
		}
		s.countPacketAt(j, point)
	}
	if !s.isRecorded(j) {
		return
	}
	event := s.newEvent(j, EventLost, isReported)
	if site == SiteLink {
		event.Peer, event.Link, event.VisitID = j.nextHop.Peer, j.nextHop.Link, j.getNextTruth().visitID
	}
	event.Site, event.FaultID, event.Reason = site, cause.faultID, cmp.Or(cause.drop.Reason, pb.DropReason_unknown)
	event.RuleID, event.RuleGroup, event.Queue, event.MTU = cause.drop.RuleID, cause.drop.RuleGroup, cause.drop.Queue, cause.drop.MTU
	s.config.Ledger.Record(event)
}
