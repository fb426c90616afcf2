package linux

import (
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/linux/hooks"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxVisitCount = 1 << 17
	// dropHoldTime lets another copy of a dropped packet reach a qdisc. A flood or a mirror frees copies all the time.
	dropHoldTime = 50 * time.Millisecond
	// A packet without an outcome becomes a gap after silenceTimeout, or after queueTimeout if it waits in a qdisc. The
	// first exceeds the 3 s for which a packet waits for an ARP reply. Soundness depends on neither.
	silenceTimeout = 4 * time.Second
	queueTimeout   = 30 * time.Second
)

// visit is a marked packet in the switch, with its copies and fragments. Arrivals and sends are recorded at once.
type visit struct {
	logged agent.Visit
	// arrival is the first one, and packet its description.
	arrival hooks.Event
	packet  agent.Packet
	// latest describes the packet at its last event with a tuple.
	latest                                          agent.Packet
	lastEventTime                                   time.Duration
	arrivalCount, queuedCount, sentCount, dropCount int
	// drop is the last one.
	drop hooks.Event
}

// isSettled reports whether the visit needs no more time, given all events up to completeTime.
func (v *visit) isSettled(completeTime time.Duration) bool {
	switch age := completeTime - v.lastEventTime; {
	case v.queuedCount > v.sentCount+v.dropCount:
		return age > queueTimeout
	case v.hasLeft():
		return age > 0
	case v.dropCount > 0:
		return age > dropHoldTime
	default:
		return age > silenceTimeout
	}
}

// hasLeft reports whether each arrival has been sent. Connection tracking may join fragments, so their number can fall.
func (v *visit) hasLeft() bool {
	isFragmented := v.arrival.FragmentOffset != 0 || v.arrival.FragmentLength != 0
	return v.sentCount >= max(v.arrivalCount, v.queuedCount) || (v.sentCount > 0 && v.sentCount >= v.queuedCount && isFragmented && v.dropCount == 0)
}

// describePoint returns the packet of event, and the peer or port at which it is.
func (v *hostView) describePoint(event *hooks.Event) (packet agent.Packet, peer string, link pb.Link, found bool) {
	packet = agent.Packet{
		Flow: event.Get(event.Network), Size: event.Size, TCPFlags: event.TCPFlags, FragmentOffset: event.FragmentOffset,
		FragmentLength: event.FragmentLength, Time: time.Duration(event.Time), FlowCounter: agent.FlowCounter{ID: event.CounterID, Count: event.Count},
		EchoIdentifier: event.EchoIdentifier,
	}
	if event.Link != 0 {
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
	packet, peer, link, isKnown := d.view.Load().describePoint(event)
	carried, err := mark.Parse(event.Mark[:])
	if err != nil || carried.Tag == agent.AnyTag {
		if event.Link != 0 && (event.Kind == hooks.Arrived || event.Kind == hooks.Unfollowed) {
			d.tracer.ArriveFromTunnel(peer, link, event.Mark[:], &packet)
		}
		return
	}
	d.visitMutex.Lock()
	defer d.visitMutex.Unlock()
	v := d.visits[event.Mark]
	switch {
	case event.Kind == hooks.Marked:
		v = d.openVisit(event, &packet, d.tracer.ArriveMarked(carried, &packet))
	case event.Kind == hooks.Arrived:
		v = d.openVisit(event, &packet, d.tracer.ArriveFromTunnel(peer, link, event.Mark[:], &packet))
	case event.Kind == hooks.Unfollowed:
		d.declareUnproven(d.tracer.ArriveFromTunnel(peer, link, event.Mark[:], &packet), packet.Time)
		return
	case v == nil:
		// A driver may free a packet that it has sent. Only a send could contradict what has been recorded.
		if event.Kind == hooks.Sent {
			d.tracer.DeclareLostRecords(carried.Tag, packet.Time, packet.Time)
		}
	case event.Kind == hooks.Queued:
		v.queuedCount++
	case event.Kind == hooks.Dropped:
		v.dropCount, v.drop = v.dropCount+1, *event
		if packet.Flow.Network = v.latest.Flow.Network; event.Version != 0 {
			v.latest = packet
		}
	case isKnown:
		v.sentCount++
		d.recordDeparture(v.logged, event, &packet, peer, link)
	}
	if v != nil {
		if v.lastEventTime = max(v.lastEventTime, packet.Time); event.Kind == hooks.Queued {
			v.latest = packet
		}
		d.counters.keepCounter(event, v.logged)
	}
}

// openVisit returns nil if there are too many.
func (d *datapath) openVisit(event *hooks.Event, packet *agent.Packet, logged agent.Visit) *visit {
	v := d.visits[event.Mark]
	if v == nil && len(d.visits) == maxVisitCount {
		d.declareUnproven(logged, packet.Time)
		return nil
	}
	if v == nil {
		v = &visit{logged: logged, arrival: *event, packet: *packet, latest: *packet}
		d.visits[event.Mark] = v
		d.startRound()
	}
	v.arrivalCount++
	return v
}

func (d *datapath) recordDeparture(logged agent.Visit, event *hooks.Event, packet *agent.Packet, peer string, link pb.Link) {
	if event.Link == 0 {
		d.tracer.LeaveToPort(logged, peer, link, packet)
	} else {
		d.tracer.LeaveToTunnel(logged, peer, link, event.SentMark[:], packet)
	}
}

// declareUnproven adds a gap for a packet that arrived at arrivalTime and whose fate is unknown.
func (d *datapath) declareUnproven(logged agent.Visit, arrivalTime time.Duration) {
	if logged.IsLogged() {
		d.unprovenCount.Inc()
		d.tracer.DeclareLostRecords(logged.Mark().Tag, arrivalTime, d.clock.Now())
	}
}
