package vswitch

import (
	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxTunnelMTU is the largest IP packet that fits into a UDP datagram with a tunnel header and a trailer.
const maxTunnelMTU = 65507 - 8 - packet.EthernetHeaderSize - trailerSize

type routeAction struct {
	nextHops []NextHop
	drop     pb.DropReason
}

// forward applies the tables to a packet that has arrived.
func (s *Switch) forward(j *job) {
	j.hasArrived = true
	var cause loss
	s.mutex.Lock()
	isForwarded := s.applyTablesLocked(j, &cause)
	s.mutex.Unlock()
	if !isForwarded {
		s.discard(j, SiteHop, cause)
		return
	}
	if j.frame.Label.Looping {
		s.countPacket(j, EventDisplaced, "")
	}
	s.holdOrResume(j, s.drawDelay(j, false), stageFragment)
}

// applyTablesLocked rewrites j and sets its next hop. Like each of its steps, it sets cause if it returns false.
func (s *Switch) applyTablesLocked(j *job, cause *loss) bool {
	key := s.getLookupKeyLocked(j)
	if j.frame.MoreFragments && j.frame.FragmentOffset == 0 {
		s.fragments.add(j)
	}
	if j.frame.Label.Looping {
		j.returnToPreviousHop()
	} else if !s.filterIngressLocked(j, &key, cause) || !s.translateLocked(j, &key, cause) || !s.routeLocked(j, &key, cause) {
		return false
	}
	if j.frame.TTL() <= 1 {
		if *cause = newTableLoss(pb.DropReason_ttl_expired); j.frame.Label.Looping {
			cause.counter = lostToFaults
		}
		return false
	}
	j.frame.DecrementTTL()
	return s.prepareOutputLocked(j, &key, cause)
}

// getLookupKeyLocked gives a later fragment the ports of its first fragment.
func (s *Switch) getLookupKeyLocked(j *job) lookupKey {
	key := lookupKey{tuple: j.frame.Flow, previousHop: j.previousHop, echoID: j.frame.EchoID()}
	if j.frame.FragmentOffset != 0 {
		first, found := s.fragments.find(j)
		key.tuple.SourcePort, key.tuple.DestinationPort, key.echoID = first.sourcePort, first.destinationPort, first.echoID
		key.arePortsUnknown = !found
	}
	return key
}

func (s *Switch) filterIngressLocked(j *job, key *lookupKey, cause *loss) bool {
	if j.inputPort != 0 {
		port := s.ports.getEntry(j.inputPort)
		switch {
		case port.name == "" || port.isDown:
			*cause = newTableLoss(pb.DropReason_port_down)
			return false
		case port.spoofCheck && !s.ports.hasAddress(j.inputPort, key.tuple.Source):
			*cause = newTableLoss(pb.DropReason_spoof_check)
			return false
		case !s.filterLocked(port.options.ingressGroups, key, cause):
			return false
		}
	}
	return s.filterLocked(s.networkGroups[key.tuple.Network], key, cause)
}

// filterLocked reports whether each of groups allows the packet.
func (s *Switch) filterLocked(groups []string, key *lookupKey, cause *loss) bool {
	for _, group := range groups {
		rule := findACLRule(s.aclGroups[group], key)
		if rule != nil && rule.Allow {
			continue
		}
		*cause = loss{drop: agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: group}, counter: lostToTables, rule: rule}
		if rule != nil {
			cause.drop.RuleID = rule.ID
		}
		if rule != nil && rule.Match == (Match{}) {
			cause.drop.IsDefaultDeny, cause.drop.AllowGroups = true, "group "+group
		}
		return false
	}
	return true
}

func findACLRule(rules []ACLRule, key *lookupKey) *ACLRule {
	for index := range rules {
		rule := &rules[index]
		if rule.Match.matches(key) && (rule.Allow || !key.arePortsUnknown || !rule.Match.hasPorts()) {
			return rule
		}
	}
	return nil
}

// routeLocked sets j.nextHop from the routes, and from the faults that override them.
func (s *Switch) routeLocked(j *job, key *lookupKey, cause *loss) bool {
	var reason pb.DropReason
	j.nextHop, reason = s.findNextHopLocked(key)
	if fault := s.drawFault(j, faultPoint{kind: FaultReroute}); fault != nil {
		j.nextHop = s.chooseNextHop(fault.NextHops, &key.tuple)
	} else if reason != pb.DropReason_drop_reason_unspecified {
		*cause = newTableLoss(reason)
		return false
	}
	if (j.inputPort == 0 || j.nextHop.Peer != "") && s.drawFault(j, faultPoint{kind: FaultLoop}) != nil {
		label := j.frame.Label
		label.Looping = true
		j.frame.SetLabel(label)
		if j.inputPort == 0 {
			j.returnToPreviousHop()
		}
	}
	return true
}

func (j *job) returnToPreviousHop() { j.nextHop = NextHop{Peer: j.previousHop, Link: j.inputLink} }

// findNextHopLocked returns a reason instead if the routes discard the packet.
func (s *Switch) findNextHopLocked(key *lookupKey) (NextHop, pb.DropReason) {
	route := s.routes.find(key)
	if route == nil || !route.match.Destination.IsSingleIP() {
		if portID := s.ports.findByAddress(key.tuple.Network, key.tuple.Destination); portID != 0 {
			return NextHop{Port: s.ports.getEntry(portID).name}, pb.DropReason_drop_reason_unspecified
		}
	}
	switch {
	case route == nil && key.tuple.Network == 0 && key.previousHop != ExternalPort:
		return NextHop{Port: ExternalPort}, pb.DropReason_drop_reason_unspecified
	case route == nil:
		return NextHop{}, pb.DropReason_no_route
	case len(route.value.nextHops) == 0:
		return NextHop{}, route.value.drop
	}
	return s.chooseNextHop(route.value.nextHops, &key.tuple), pb.DropReason_drop_reason_unspecified
}

func (s *Switch) chooseNextHop(nextHops []NextHop, tuple *flow.Tuple) NextHop {
	if len(nextHops) == 1 {
		return nextHops[0]
	}
	return nextHops[hashTuple(s.salt, tuple)%uint64(len(nextHops))]
}

// getOutputNetworkLocked returns the network in which a packet of network leaves to nextHop.
func (s *Switch) getOutputNetworkLocked(nextHop *NextHop, network uint32) uint32 {
	if nextHop.Port != "" {
		if portID := s.ports.findByName(nextHop.Port); portID != 0 {
			return s.ports.getEntry(portID).network
		}
	} else if nextHop.Network != 0 {
		return nextHop.Network
	}
	return network
}

// prepareOutputLocked applies the egress ACL groups, and completes j.nextHop with the link and the MTU of the output.
func (s *Switch) prepareOutputLocked(j *job, key *lookupKey, cause *loss) bool {
	nextHop := &j.nextHop
	if nextHop.Port == "" {
		if nextHop.MTU == 0 || nextHop.MTU > maxTunnelMTU {
			nextHop.MTU = maxTunnelMTU
		}
		j.frame.Flow.Network = s.getOutputNetworkLocked(nextHop, j.frame.Flow.Network)
		j.outputQueue, j.swapIDs = s.transmitQueue.getIfLimited(), s.swapIDs
		return true
	}
	portID := s.ports.findByName(nextHop.Port)
	if portID == 0 || s.ports.getEntry(portID).isDown {
		*cause = newTableLoss(pb.DropReason_port_down)
		return false
	}
	port := s.ports.getEntry(portID)
	nextHop.Link, nextHop.MTU = getPortLink(port.name), port.options.mtu
	j.frame.Flow.Network, j.outputQueue = port.network, port.options.queue.getIfLimited()
	isAllowed := s.filterLocked(port.options.egressGroups, key, cause)
	if !isAllowed {
		cause.portName = port.name
	}
	return isAllowed
}
