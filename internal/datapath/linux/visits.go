package linux

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxVisitCount = 1 << 17

// compactTag is the tag of a visit whose packet arrived with a compact mark. A gap with it concerns all traces.
const compactTag = agent.AnyTag

// visit is a marked packet in the switch, with its copies and fragments. Arrivals and sends are recorded at once.
type visit struct {
	tag    mark.Tag
	logged agent.Visit
	// isForeign is set for a tunnel packet that is addressed to another host, as a flooded one is. It has no records.
	isForeign bool
	// hasUnknownSource is set for a tunnel packet from an address that is no peer.
	hasUnknownSource bool
	// arrival is the first one, and packet its description.
	arrival hooks.Event
	packet  agent.Packet
	// latest describes each fragment, by its slot, at its arrival or its last entry into a qdisc.
	latest                                          []slotPacket
	lastEventTime                                   time.Duration
	arrivalCount, queuedCount, sentCount, dropCount int
	// filteredCount is the part of dropCount that no qdisc had taken.
	filteredCount int
	// stackedCopies have entered a stacked port, and no interface below it has sent them yet.
	stackedCopies []hooks.Event
	// hasUnlistedCopy is set if a copy has left the host by an interface that is neither a port nor the underlay.
	hasUnlistedCopy bool
	// carrier is the field by which nftables knows its slot. A verdict for that slot in another field is another packet's.
	carrier nftrace.Carrier
	// routeFailure is set if a tunnel had no route for a copy. Its driver then frees that without a drop event.
	routeFailure *agent.Drop
	// drops has those with a reason of dropReasons, one for each range of bytes and port.
	drops []heldDrop
	// lastCopy is the last one that Open vSwitch gave to user space, or else to a mirror. A drop may follow it without an event.
	lastCopy *heldDrop
	// hasOVNCopies is set if OVN may have made a copy for a local port. Open vSwitch drops such a copy without an event.
	hasOVNCopies bool
	// isRecorded is set once the drops have their records or a gap, and areCopiesRecorded if they have records.
	isRecorded, areCopiesRecorded bool
	// queuedIndexes has the interfaces that have got a copy.
	queuedIndexes []uint32
	// queuedPeers has the tunnel addresses that have got one.
	queuedPeers []hooks.Address
	// siblingCount is the largest of the copies that have entered a qdisc, which may segment them.
	siblingCount uint16
	// isFlooded is set if the switch has no port for its unicast destination, and downIndexes has the ports that got no copy
	// because they were down.
	isFlooded   bool
	downIndexes []uint32
	// portDrops is set by explainVisits, as in ovn.Explanation.
	portDrops map[ovn.PortKey]ovn.Explanation
}

type slotPacket struct {
	socketMark uint32
	packet     agent.Packet
}

// findLatest returns the element of v.latest for the slot of event, which it adds if there is none.
func (v *visit) findLatest(event *hooks.Event) *agent.Packet {
	index := slices.IndexFunc(v.latest, func(held slotPacket) bool { return held.socketMark == event.SocketMark })
	if index < 0 {
		index, v.latest = len(v.latest), append(v.latest, slotPacket{event.SocketMark, v.packet})
	}
	return &v.latest[index].packet
}

// isSettled reports whether the visit needs no more time, given all events up to completeTime. A packet without an outcome
// becomes a gap when its slot expires.
func (v *visit) isSettled(completeTime time.Duration) bool {
	switch age := completeTime - v.lastEventTime; {
	case v.hasQueuedCopy():
		return age > hooks.QueueTimeout
	case v.hasLeft() && !v.hasOVNCopies:
		return age > 0
	case v.hasLeft() || v.dropCount > 0:
		return age > hooks.CopyTimeout
	default:
		return age > hooks.SilenceTimeout
	}
}

func (v *visit) hasQueuedCopy() bool { return v.queuedCount > v.sentCount+v.dropCount-v.filteredCount }

// isAwaited reports whether a watermark of its trace must wait for v.
func (v *visit) isAwaited() bool { return v.logged.IsLogged() || v.isForeign }

// hasLeft reports whether each arrival has been sent. Connection tracking may join fragments, so their number can fall.
func (v *visit) hasLeft() bool {
	return v.sentCount >= max(v.arrivalCount, v.queuedCount) || (v.sentCount > 0 && v.sentCount >= v.queuedCount && isFragment(&v.packet) && v.dropCount == 0)
}

func isFragment(packet *agent.Packet) bool {
	return packet.FragmentOffset != 0 || packet.FragmentLength != 0
}

// describePoint returns the packet of event, and the peer or port at which it is.
func (v *hostView) describePoint(event *hooks.Event) (packet agent.Packet, peer string, link pb.Link, found bool) {
	packet = agent.Packet{
		Flow: event.Get(event.Network), HasCompactMark: event.HasCompactMark != 0, FragmentOffset: event.FragmentOffset,
		FragmentLength: event.FragmentLength, Time: time.Duration(event.Time),
		FlowCounter:    agent.FlowCounter{ID: event.CounterID, Count: event.Count, QueueDropCount: event.QueueDropCount},
		EchoIdentifier: event.EchoIdentifier, Fingerprint: event.Fingerprint, HopLimit: event.Lifetime,
		ConcurrentCount: uint16(min(event.ConcurrentCount, math.MaxUint16)), SiblingCount: uint16(max(event.SegmentCount, 1) - 1),
	}
	if packet.Size, packet.TCPFlags = event.DescribeMarkedSegment(); event.Link != 0 {
		// The kernel counts each address of a peer by itself.
		if peer = v.peers.GetSwitchID(event.Peer.Get()); len(v.peerAddresses[peer]) > 1 {
			packet.FlowCounter = agent.FlowCounter{}
		}
		return packet, peer, pb.Link(event.Link), true
	}
	port := v.interfaces[event.InterfaceIndex]
	if port == nil {
		return packet, "", 0, false
	}
	if packet.Flow.Network = port.Network; port.Name == agent.ExternalPortName {
		return packet, port.Name, pb.Link_external_port, true
	}
	return packet, port.Name, pb.Link_vm_port, true
}

// handleEvent records event, or adds it to its visit.
func (d *datapath) handleEvent(event *hooks.Event) {
	if event.Kind == hooks.LargeOnPath {
		d.paths.NoteLargePacket(event.Peer.Get())
		return
	}
	if event.Kind == hooks.MarkedOnPath {
		d.paths.NoteMarkedPacket(event.Peer.Get())
		return
	}
	if event.Kind == hooks.PathInUse {
		d.lifetimeFilters.notePathUse(event.Peer.Get(), event.OrdinaryLifetime)
		return
	}
	view := d.view.Load()
	if event.Kind == hooks.Overflowed {
		d.recordBacklogDrop(view, event)
		return
	}
	packet, peer, link, isKnown := view.describePoint(event)
	encodedMark := event.Mark[:]
	carried, err := mark.Parse(encodedMark)
	if event.IsCompactVisit() {
		encodedMark, carried = nil, mark.Mark{Tag: compactTag}
	} else if err != nil || carried.Tag == agent.AnyTag {
		if event.Link != 0 && (event.Kind == hooks.Arrived || event.Kind == hooks.Unfollowed) {
			d.tracer.ArriveFromTunnel(peer, link, event.Mark[:], &packet)
		}
		return
	}
	d.visitMutex.Lock()
	defer d.visitMutex.Unlock()
	v := d.visits[event.Mark]
	isForeign := (event.Kind == hooks.Arrived || event.Kind == hooks.Unfollowed) && !view.isLocal(event.OuterDestination.Get())
	if isForeign {
		_ = d.hooks.AddForeignAddress(event.OuterDestination) // A count that is too high only withholds blame.
	}
	if v != nil && !v.isForeign {
		d.noteFlood(view, v, event, &packet)
	}
	switch {
	case event.Kind == hooks.Marked:
		d.hooks.NoteCompetitors(event)
		v = d.openVisit(event, &packet, &visit{tag: carried.Tag, logged: d.tracer.ArriveMarked(carried, &packet)})
	case event.Kind == hooks.Arrived && isForeign:
		d.hooks.ClaimFingerprint(event)
		v = d.openVisit(event, &packet, &visit{tag: carried.Tag, isForeign: true})
	case event.Kind == hooks.Arrived:
		packet.IsAddressed, packet.IsOuterFragment = d.isAddressed(view, event), event.IsOuterFragment != 0
		logged := d.tracer.ArriveFromTunnel(peer, link, encodedMark, &packet)
		if logged.IsMarked() {
			d.hooks.ClaimFingerprint(event)
		}
		v = d.openVisit(event, &packet, &visit{tag: carried.Tag, logged: logged, hasUnknownSource: view.peers[event.Peer.Get()] == ""})
	case event.Kind == hooks.Decapsulated || isForeign:
		d.tracer.DeclareLostRecords(carried.Tag, packet.Time, packet.Time)
		return
	case event.Kind == hooks.Unfollowed:
		// The arrival may lack its peer or its flow count, so this gap also withholds the blame of the link.
		if d.tracer.ArriveFromTunnel(peer, link, event.Mark[:], &packet).IsLogged() {
			d.unprovenCount.Inc()
			d.tracer.DeclareLostRecords(carried.Tag, packet.Time, d.clock.Now())
		}
		return
	case v == nil:
		// A driver may free a packet that it has sent. Only a send could contradict what has been recorded.
		if event.Kind == hooks.Sent {
			d.tracer.DeclareLostRecords(carried.Tag, packet.Time, packet.Time)
		}
	case event.Kind == hooks.Queued && v.isCarrierOfPort(view, event):
		return
	case event.Kind == hooks.Queued:
		if !slices.Contains(v.queuedIndexes, event.InterfaceIndex) {
			v.queuedIndexes = append(v.queuedIndexes, event.InterfaceIndex)
		}
		if event.Link != 0 && !slices.Contains(v.queuedPeers, event.Peer) {
			v.queuedPeers = append(v.queuedPeers, event.Peer)
		}
		v.siblingCount = max(v.siblingCount, packet.SiblingCount)
		if v.queuedCount++; len(view.lowerIndexes[event.InterfaceIndex]) > 0 {
			v.stackedCopies = append(v.stackedCopies, *event)
		}
	case event.Kind == hooks.Unrouted:
		v.routeFailure = view.findRouteFailure(event)
	case event.Kind == hooks.Upcalled || d.isMirroredCopy(view, v, event):
		d.forgetMeteredCopies(v, event)
		v.noteLastCopy(event, &packet)
	case event.Kind == hooks.Dropped:
		d.addDrop(v, event, &packet)
	case event.Kind == hooks.SentElsewhere || v.isCarrierOfPort(view, event):
		d.addUnlistedSend(view, v, event)
	case isKnown:
		v.sentCount++
		d.addSend(v, event, &packet, peer, link)
	default:
		v.hasUnlistedCopy = true
	}
	if v != nil {
		if v.lastEventTime = max(v.lastEventTime, packet.Time); event.Kind == hooks.Queued || event.Kind == hooks.Arrived || event.Kind == hooks.Marked {
			*v.findLatest(event) = packet
		}
		if d.config.usesOVN && event.Kind != hooks.Sent {
			v.noteOVNCopy(view, event)
		}
		d.counters.keepCounter(event, v.logged, view.lowerIndexes[event.PortIndex])
	}
}

// openVisit adds the arrival event to the visit of its mark, which is opened if there is none. It returns nil if there are
// too many.
func (d *datapath) openVisit(event *hooks.Event, packet *agent.Packet, opened *visit) *visit {
	v := d.visits[event.Mark]
	if v == nil && len(d.visits) == maxVisitCount {
		d.unprovenCount.Inc()
		d.tracer.DeclareLostRecords(opened.tag, packet.Time, d.clock.Now())
		return nil
	}
	if v == nil || (v.isForeign && !opened.isForeign) {
		v = opened
		v.arrival, v.packet = *event, *packet
		d.visits[event.Mark] = v
		if v.carrier, v.hasUnlistedCopy = d.getCarrier(), d.mayEraseOriginal.Load(); v.hasUnlistedCopy {
			d.declareUnproven(v.logged, packet.Time)
		}
		d.startRound()
	}
	v.arrivalCount++
	return v
}

// isCarrierOfPort reports whether event, on the underlay, is that of a VXLAN packet with which a port sends a copy of v.
func (v *visit) isCarrierOfPort(view *hostView, event *hooks.Event) bool {
	return pb.Link(event.Link) == pb.Link_vxlan && slices.ContainsFunc(v.stackedCopies, func(queued hooks.Event) bool { return view.sendsVXLAN[queued.InterfaceIndex] })
}

// addUnlistedSend handles event, a send that is not one to a port or a peer. Below a stacked port it is that port's send.
func (d *datapath) addUnlistedSend(view *hostView, v *visit, event *hooks.Event) {
	index := slices.IndexFunc(v.stackedCopies, func(queued hooks.Event) bool {
		return slices.Contains(view.lowerIndexes[queued.InterfaceIndex], event.InterfaceIndex)
	})
	if index < 0 {
		v.hasUnlistedCopy = v.hasUnlistedCopy || !view.isInternal[event.InterfaceIndex]
		return
	}
	sent := v.stackedCopies[index]
	sent.Time, v.stackedCopies = event.Time, slices.Delete(v.stackedCopies, index, index+1)
	if !d.isStackedCountValid(sent.CounterID, time.Duration(sent.Time)) {
		sent.CounterID, sent.Count = 0, 0
	}
	if packet, portName, link, isKnown := view.describePoint(&sent); isKnown {
		v.sentCount++
		d.addSend(v, &sent, &packet, portName, link)
	}
}

// declareUnproven adds a gap for a packet whose arrival at arrivalTime is recorded and whose fate is unknown.
func (d *datapath) declareUnproven(logged agent.Visit, arrivalTime time.Duration) {
	if logged.IsLogged() {
		d.unprovenCount.Inc()
		d.tracer.DeclareUnknownOutcome(logged, arrivalTime, d.clock.Now())
	}
}
