package vswitch

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ReceiveFromPort forwards a copy of frame, an Ethernet frame from the port portName. It returns an error only if
// there is no such port or frame is malformed.
func (s *Switch) ReceiveFromPort(portName string, frame []byte) error {
	return s.receiveFromPort(portName, frame, false)
}

func (s *Switch) receiveFromPort(portName string, frame []byte, isRetransmission bool) error {
	s.hookMutex.RLock()
	defer s.hookMutex.RUnlock()
	j := newJob(frame)
	if err := j.frame.Parse(j.input); err != nil {
		s.rejectInput(j, fromPorts)
		return fmt.Errorf("frame of %d bytes from port %q of switch %s: %w", len(frame), portName, s.config.ID, err)
	}
	if label := j.frame.Label; label.Probe || label.Looping {
		j.frame.SetLabel(packet.Label{FlowID: label.FlowID, Generated: label.Generated, Account: label.Account})
	}

	s.mutex.Lock()
	portID := s.ports.findByName(portName)
	if portID == 0 {
		s.mutex.Unlock()
		j.recycle()
		return fmt.Errorf("port %q of switch %s: %w", portName, s.config.ID, ErrUnknownPort)
	}
	isForwarding := s.admitFromPortLocked(j, portID)
	var first firstFragment
	if j.frame.FragmentOffset != 0 {
		first, _ = s.fragments.find(j)
	}
	s.mutex.Unlock()

	if !isRetransmission {
		s.scheduleRetransmission(j)
	}
	s.countPacket(j, EventEntered, "")
	kind, hookTime := EventMarked, s.config.Clock.Now()
	switch {
	case !isForwarding:
		s.count(j, fromPorts)
		s.loseToStop(j)
		return nil
	case first.isMarked():
		kind = EventArrived
		j.reportFragmentArrival(first.visitState)
	default:
		j.reportPortArrival()
	}
	s.forwardFromPort(j, kind, hookTime)
	return nil
}

// scheduleRetransmission makes the port of j send an equal packet later, if a FaultRetransmit applies.
func (s *Switch) scheduleRetransmission(j *job) {
	fault := s.drawFault(j, faultPoint{kind: FaultRetransmit})
	if fault == nil || j.frame.IsFragment() {
		return
	}
	portName, frame := j.previousHop, slices.Clone(j.frame.Bytes)
	// The only possible error is that the port has been removed, and then its guest sends nothing here.
	s.config.Clock.AfterFunc(fault.drawDelay(j), func() { _ = s.receiveFromPort(portName, frame, true) })
}

// sendProbe forwards a synthetic packet for the agent of source.
func (s *Switch) sendProbe(source *datapath, probe agent.Probe) {
	s.hookMutex.RLock()
	defer s.hookMutex.RUnlock()
	j := newJob(nil)
	template := packet.Template{Flow: probe.Flow, Sequence: uint64(s.identification.Add(1))}

	s.mutex.Lock()
	port := s.ports.getEntry(probe.Port)
	if s.datapath != source || s.isStopped || port.name == "" {
		s.mutex.Unlock()
		j.recycle()
		return
	}
	template.FlowID = port.findFlowID(&lookupKey{tuple: probe.Flow, previousHop: port.name})
	j.input = packet.Build(j.input, &template)
	j.mustParseInput()
	j.frame.SetLabel(packet.Label{FlowID: template.FlowID, Generated: true, Probe: true})
	s.admitFromPortLocked(j, probe.Port)
	s.mutex.Unlock()

	hookTime := s.config.Clock.Now()
	if j.visit = source.agent.ArriveAsProbe(probe, j.getHookPacket()); !j.visit.IsMarked() {
		s.finish(j)
		return
	}
	s.forwardFromPort(j, EventMarked, hookTime)
}

func (p *portEntry) findFlowID(key *lookupKey) packet.FlowID {
	for index := range p.options.flows {
		if entry := &p.options.flows[index]; entry.Match.matches(key) {
			return entry.ID
		}
	}
	return 0
}

func (s *Switch) admitFromPortLocked(j *job, portID agent.PortID) (isForwarding bool) {
	port := s.ports.getEntry(portID)
	j.previousHop, j.inputLink, j.inputPort, j.frame.Flow.Network = port.name, getPortLink(port.name), portID, port.network
	if label := j.frame.Label; label.FlowID == 0 && len(port.options.flows) > 0 {
		key := s.getLookupKeyLocked(j)
		label.FlowID = port.findFlowID(&key)
		j.frame.SetLabel(label)
	}
	return s.admitLocked(j)
}

// admitLocked makes j known to Drain, before any hook is called for it.
func (s *Switch) admitLocked(j *job) (isForwarding bool) {
	s.tracker.add(j)
	j.datapath = s.datapath
	j.faults = [2][]*injectedFault{s.faults.byFlow[j.frame.Label.FlowID], s.faults.allFlows}
	return !s.isStopped
}

// forwardFromPort continues after the arrival hook, which began at hookTime and may have marked j.
func (s *Switch) forwardFromPort(j *job, kind EventKind, hookTime time.Duration) {
	if j.isMarked() {
		assigned := j.getMark()
		j.truth = truth{tag: assigned.Tag, packetID: assigned.PacketID, visitID: uint32(j.frame.FragmentOffset) + 1}
		j.inputMark = MarkIntact
	}
	s.count(j, fromPorts)
	if s.isRecorded(j) {
		event := s.newEvent(j, kind, true)
		event.HookDuration = (event.Time - hookTime).Truncate(time.Millisecond)
		s.config.Ledger.Record(event)
	}
	s.forward(j)
}

// ReceiveFromTunnel forwards a copy of datagram, a UDP payload from the switch peer. An empty peer stands for a
// sender that is not a tunnel peer: its datagram is discarded, so it cannot inject a mark. receiveDelay is the time
// for which datagram waited in the underlay's receive queue.
func (s *Switch) ReceiveFromTunnel(peer string, datagram []byte, receiveDelay time.Duration) {
	if s.receiveEcho(peer, datagram) {
		return
	}
	s.hookMutex.RLock()
	defer s.hookMutex.RUnlock()
	j := newJob(datagram)
	tunnel, inner, err := packet.ParseTunnel(j.input)
	if err == nil {
		err = j.frame.Parse(inner)
	}
	if err != nil || peer == "" {
		s.rejectInput(j, fromTunnels)
		return
	}
	j.previousHop, j.inputLink, j.receivedMark, j.frame.Flow.Network = peer, tunnel.Link, tunnel.Mark, tunnel.Network
	received := parseTrailer(inner[len(j.frame.Bytes):])
	if j.truth, j.outerTTL = received.truth, received.outerTTL; j.truth.isMarked() {
		j.inputMark = j.getReceivedMark().getState()
	}
	j.receiveDelay, j.hasProbeProtocol = receiveDelay, tunnel.IsProbe
	s.count(j, fromTunnels)

	s.mutex.Lock()
	isForwarding := s.admitLocked(j)
	receiveQueue := s.receiveQueue.getIfLimited()
	s.mutex.Unlock()
	if !isForwarding {
		s.loseToStop(j)
		return
	}
	s.enqueue(j, pb.Queue_receive, receiveQueue, stageArrive)
}

func (s *Switch) rejectInput(j *job, input counter) {
	s.counters[input].Add(1)
	s.counters[lostToErrors].Add(1)
	j.recycle()
}

func (s *Switch) arriveFromTunnel(j *job) {
	j.reportTunnelArrival()
	s.recordArrival(j)
	s.forward(j)
}
