package vswitch

import (
	"cmp"

	"github.com/curiocloud/hoptrace/agent"
)

// countDrop adds j to the agent's drop history. A packet that has no next hop yet is bound for the port that has its destination.
func (s *Switch) countDrop(j *job, cause *loss) {
	if j.datapath == nil || j.getMark().Probe || j.hasProbeProtocol {
		return
	}
	dropped := agent.DroppedPackets{ToPort: cmp.Or(cause.portName, j.nextHop.Port), Drop: cause.drop, Flow: j.frame.Flow, Count: 1}
	if j.inputPort != 0 {
		dropped.FromPort = j.previousHop
	}
	if dropped.ToPort == "" && j.nextHop.Peer == "" {
		s.mutex.Lock()
		if id := s.ports.findByAddress(j.frame.Flow.Network, j.frame.Flow.Destination); id != 0 {
			dropped.ToPort = s.ports.getEntry(id).name
		}
		s.mutex.Unlock()
	}
	j.datapath.agent.CountDrops(&dropped)
}

// preparePortNoticeLocked is called before ports are put or removed. Its result tells the agent of the changes, without the mutex.
func (s *Switch) preparePortNoticeLocked(ports []Port, areRemoved bool) (notify func()) {
	current := s.datapath
	if current == nil {
		return func() {}
	}
	var detached, attached []string
	for index := range ports {
		id := s.ports.findByName(ports[index].Name)
		isDetached := id != 0 && (areRemoved || s.ports.getEntry(id).network != ports[index].Network)
		if isDetached {
			detached = append(detached, ports[index].Name)
		}
		if !areRemoved && (id == 0 || isDetached) {
			attached = append(attached, ports[index].Name)
		}
	}
	return func() {
		current.agent.NotePortChanges(false, detached...)
		current.agent.NotePortChanges(true, attached...)
	}
}
