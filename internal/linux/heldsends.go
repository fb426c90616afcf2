package linux

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/linux/hooks"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// heldSend is a send to a Geneve tunnel whose record waits for a check of its path, or for an earlier one of its trace.
// If the MTU has fallen, the mark may have caused the packet's loss, and its record would blame the link.
type heldSend struct {
	logged      agent.Visit
	arrivalTime time.Duration
	packet      agent.Packet
	peer        string
	peerAddress netip.Addr
	sentMark    [mark.Size]byte
}

func (d *datapath) confirmSend(send *heldSend) pathmtu.SendState {
	if send.sentMark == [mark.Size]byte{} {
		return pathmtu.SendConfirmed
	}
	return d.paths.ConfirmSend(send.peerAddress, send.packet.Size, send.packet.Time)
}

// holdSend reports whether it has left event, a send of v, to releaseSends. The caller holds visitMutex.
func (d *datapath) holdSend(v *visit, event *hooks.Event, packet *agent.Packet, peer string) bool {
	send := heldSend{logged: v.logged, arrivalTime: v.packet.Time, packet: *packet, peer: peer, peerAddress: event.Peer.Get(), sentMark: event.SentMark}
	if pb.Link(event.Link) != pb.Link_geneve || !v.logged.IsLogged() || (len(d.heldSends[v.tag]) == 0 && d.confirmSend(&send) == pathmtu.SendConfirmed) {
		return false
	}
	d.heldSends[v.tag] = append(d.heldSends[v.tag], send)
	return true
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
				d.tracer.LeaveToTunnel(send.logged, send.peer, pb.Link_geneve, send.sentMark[:], &send.packet)
			}
		}
		if d.heldSends[tag] = remaining; len(remaining) == 0 {
			delete(d.heldSends, tag)
		}
	}
	return earliestArrivals
}
