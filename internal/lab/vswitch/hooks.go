package vswitch

import (
	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
)

// This file passes packets to the agent: to its hooks at once, or to the offload, which calls the hooks later.

// visitState is what the datapath keeps with a packet from its arrival on.
type visitState struct {
	datapath *datapath // Nil without an agent.
	// visit is unset in a datapath with an offload, and offloaded is nil in any other, and for an unmarked packet.
	visit     agent.Visit
	offloaded *offloadedVisit
}

// getMark returns the mark with the hop index of this switch. Its tag is 0 if the packet is unmarked or arrived with a compact mark.
func (v *visitState) getMark() mark.Mark {
	if v.offloaded != nil {
		return v.offloaded.carried
	}
	return v.visit.Mark()
}

func (v *visitState) isMarked() bool { return v.offloaded != nil || v.visit.IsMarked() }

// isCompact reports whether the packet arrived with a compact mark.
func (v *visitState) isCompact() bool { return v.isMarked() && v.getMark().Tag == 0 }

// appendNextMark appends the 16-byte mark for the next hop to buffer, if there is one.
func (v *visitState) appendNextMark(buffer []byte) []byte {
	if v.offloaded == nil {
		return v.visit.AppendMark(buffer)
	}
	next := v.offloaded.carried
	if next.Tag == 0 || next.HopIndex == mark.MaxHopIndex {
		return buffer
	}
	next.HopIndex++
	return next.Append(buffer)
}

// getHookPacket returns the current description of the packet for the agent.
func (j *job) getHookPacket() *agent.Packet {
	j.hookPacket = agent.Packet{
		Flow:           j.frame.Flow,
		Size:           uint16(j.frame.Size()),
		FragmentOffset: j.frame.FragmentOffset,
		FragmentLength: j.frame.FragmentLength(),
		TCPFlags:       j.frame.TCPFlags(),
		EchoIdentifier: j.frame.EchoID(),
		ReceiveDelay:   j.receiveDelay,
		Fingerprinter:  &j.frame,
	}
	return &j.hookPacket
}

// reportPortArrival may mark j.
func (j *job) reportPortArrival() {
	switch d := j.datapath; {
	case d == nil || j.frame.FragmentOffset != 0: // A later fragment is never marked by itself.
	case d.offload != nil:
		j.offloaded = d.offload.arriveFromPort(j.inputPort, j.previousHop, j.getHookPacket())
	default:
		j.visit = d.agent.ArriveFromPort(j.inputPort, j.getHookPacket())
	}
}

// reportFragmentArrival gives j the mark of its first fragment. The visit belongs to the agent that marked that, even if
// the agent has been replaced.
func (j *job) reportFragmentArrival(first visitState) {
	if j.datapath = first.datapath; first.offloaded != nil {
		j.offloaded = j.datapath.offload.arriveAsFragment(first.offloaded, j.getHookPacket())
	} else {
		j.visit = j.datapath.agent.ArriveAsFragment(first.visit, j.getHookPacket())
	}
}

func (j *job) reportTunnelArrival() {
	if j.datapath == nil {
		return
	}
	arrived := j.getHookPacket()
	arrived.HasCompactMark, arrived.HopLimit = j.getReceivedMark().isCompact, j.frame.TTL()
	if offload := j.datapath.offload; offload != nil {
		j.offloaded = offload.arriveFromTunnel(j.previousHop, j.inputLink, j.receivedMark, arrived)
	} else {
		j.visit = j.datapath.agent.ArriveFromTunnel(j.previousHop, j.inputLink, j.receivedMark, arrived)
	}
}

// reserveCompactMark reports whether j, which is marked, may leave with the compact mark.
func (j *job) reserveCompactMark() bool {
	leaving := j.getHookPacket()
	leaving.HopLimit = j.frame.TTL()
	if offload := j.datapath.offload; offload != nil {
		return offload.reserveCompactMark(j.offloaded, leaving)
	}
	return j.datapath.agent.ReserveCompactMark(j.visit, j.nextHop.Peer, leaving)
}

func (j *job) reportTunnelLeave(sent wireMark) {
	if j.datapath == nil {
		return
	}
	left := j.getHookPacket()
	left.HasCompactMark, left.HopLimit = sent.isCompact, j.frame.TTL()
	if getHeader := j.datapath.owner.config.GetOuterHeader; getHeader != nil && j.isMarked() {
		left.OuterHeader = new(getHeader(j.nextHop.Peer, j.nextHop.Link, left.Flow))
	}
	if offload := j.datapath.offload; offload != nil {
		offload.leaveToTunnel(j.offloaded, j.nextHop.Peer, j.nextHop.Link, sent.encoded, left)
	} else {
		j.datapath.agent.LeaveToTunnel(j.visit, j.nextHop.Peer, j.nextHop.Link, sent.encoded, left)
	}
}

func (j *job) reportPortLeave() {
	switch d := j.datapath; {
	case d == nil:
	case d.offload != nil:
		d.offload.leaveToPort(j.offloaded, j.nextHop.Port, j.nextHop.Link, j.getHookPacket())
	default:
		d.agent.LeaveToPort(j.visit, j.nextHop.Port, j.nextHop.Link, j.getHookPacket())
	}
}

func (j *job) reportDiscard(cause *loss) {
	if cause.rule != nil && j.isMarked() {
		cause.drop.RuleText = "deny " + cause.rule.Match.String()
	}
	switch d := j.datapath; {
	case d == nil:
	case d.offload == nil:
		d.agent.DiscardAtPort(j.visit, cause.portName, &cause.drop, j.getHookPacket())
	case j.offloaded != nil:
		d.offload.discard(j.offloaded, cause.portName, cause.drop, j.getHookPacket())
	}
}
