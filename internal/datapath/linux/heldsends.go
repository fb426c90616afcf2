package linux

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// heldSend is a send whose record waits for a check of its path or of its port, or for an earlier one of its trace.
// If the MTU has fallen, or the path filters by TTL, the mark may have caused the packet's loss, and its record would blame the link.
type heldSend struct {
	logged      agent.Visit
	arrivalTime time.Duration
	packet      agent.Packet
	peer        string
	link        pb.Link
	// portIndex is 0 for a send to a tunnel.
	portIndex   uint32
	peerAddress netip.Addr
	sentMark    [mark.Size]byte
	// outerLifetime is the outer TTL of the packet, and ordinaryLifetime that of its tunnel.
	outerLifetime, ordinaryLifetime uint8
	// copiedVisit is set for one of several copies. Its record must not be taken for the only one, so it follows the drops.
	copiedVisit *visit
	// vxlanVisit is set for a send by VXLAN, whose driver copies a frame to all its peers if it knows none for the destination.
	vxlanVisit *visit
}

// confirmSend also gives a send to a port the port's present name and its IsUnread, and one by VXLAN its IsFlooded.
func (d *datapath) confirmSend(send *heldSend) pathmtu.SendState {
	switch {
	case send.portIndex != 0:
		if d.isPortNamePending(send.portIndex, send.packet.Time) {
			return pathmtu.SendPending
		}
		send.peer = d.getPortName(send.portIndex, send.peer)
		state, isUnread := d.portReadings.checkSend(send.portIndex, send.packet.Time, d.clock.Now())
		send.packet.IsUnread = isUnread
		return state
	case send.copiedVisit != nil && !send.copiedVisit.isRecorded:
		return pathmtu.SendPending
	case send.copiedVisit != nil && !send.copiedVisit.areCopiesRecorded:
		return pathmtu.SendUncertain
	case send.vxlanVisit != nil && send.packet.Time >= d.completeTime:
		return pathmtu.SendPending
	case send.vxlanVisit != nil:
		send.packet.IsFlooded = send.packet.IsFlooded || len(send.vxlanVisit.queuedPeers) > 1
	case send.link == pb.Link_geneve && send.sentMark != [mark.Size]byte{}:
		return d.paths.ConfirmSend(send.peerAddress, send.packet.Size, send.packet.Time)
	}
	if send.packet.HasCompactMark {
		return d.lifetimeFilters.confirmSend(send)
	}
	return pathmtu.SendConfirmed
}

// addSend records event, a send of v, or leaves it to releaseSends. The caller holds visitMutex.
func (d *datapath) addSend(v *visit, event *hooks.Event, packet *agent.Packet, peer string, link pb.Link) {
	send := heldSend{logged: v.logged, arrivalTime: v.packet.Time, packet: *packet, peer: peer, link: link, peerAddress: event.Peer.Get(), sentMark: event.SentMark}
	send.outerLifetime, send.ordinaryLifetime = event.OuterLifetime, event.OrdinaryLifetime
	if underlay := d.view.Load().interfaces[event.InterfaceIndex]; event.Link != 0 && underlay != nil {
		send.packet.OuterHeader = &agent.OuterHeader{
			Source: event.GetOuterSource(), Destination: send.peerAddress, SourcePort: event.OuterSourcePort, InterfaceName: underlay.InterfaceName,
			DestinationPort: d.view.Load().findSolePort(link),
		}
	}
	send.packet.SiblingCount = max(packet.SiblingCount, v.siblingCount)
	// Without OVN, only the operator's flows know why Open vSwitch chose a peer.
	send.packet.MayBeFlooded = !d.config.usesOVN && d.view.Load().hasOVSTunnel
	if send.packet.IsFlooded = v.isFlooded; event.Link == 0 {
		if send.portIndex = event.InterfaceIndex; link == pb.Link_vm_port {
			d.portReadings.noteSend(event.InterfaceIndex, packet.Time, d.clock.Now, countTAPReads)
		}
	} else if d.config.usesOVN {
		if v.noteOVNCopy(d.view.Load(), event); v.hasOVNCopies {
			send.copiedVisit = v
		}
	} else if link == pb.Link_vxlan {
		send.vxlanVisit = v
	}
	followsHeldSend := len(d.heldSends[v.tag]) > 0 && (event.Link != 0 || d.config.usesOVN ||
		slices.ContainsFunc(d.heldSends[v.tag], func(held heldSend) bool { return held.portIndex == send.portIndex }))
	if v.logged.IsLogged() && (followsHeldSend || d.confirmSend(&send) != pathmtu.SendConfirmed) {
		d.heldSends[v.tag] = append(d.heldSends[v.tag], send)
	} else {
		d.recordSend(&send)
	}
}

func (d *datapath) recordSend(send *heldSend) {
	switch {
	case send.portIndex != 0:
		d.tracer.LeaveToPort(send.logged, send.peer, send.link, &send.packet)
	case send.packet.HasCompactMark:
		d.tracer.LeaveToTunnel(send.logged, send.peer, send.link, nil, &send.packet)
	default:
		d.tracer.LeaveToTunnel(send.logged, send.peer, send.link, send.sentMark[:], &send.packet)
	}
}

// releaseSends gives each send that no longer waits its record or a gap, and returns the earliest arrival among the
// remaining sends of each trace. The caller holds visitMutex.
func (d *datapath) releaseSends() map[mark.Tag]time.Duration {
	earliestArrivals := map[mark.Tag]time.Duration{}
	for tag, sends := range d.heldSends {
		remaining := sends[:0]
		for _, send := range sends {
			switch state := d.confirmSend(&send); {
			case state == pathmtu.SendPending || len(remaining) > 0:
				remaining, earliestArrivals[tag] = append(remaining, send), min(cmp.Or(earliestArrivals[tag], send.arrivalTime), send.arrivalTime)
			case state == pathmtu.SendUncertain:
				d.declareUnproven(send.logged, send.arrivalTime)
			default:
				d.recordSend(&send)
			}
		}
		if d.heldSends[tag] = remaining; len(remaining) == 0 {
			delete(d.heldSends, tag)
		}
	}
	return earliestArrivals
}
