package linux

import (
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListWatchedPorts implements agent.ReceptionReporter. The programs recognize a peer's tunnel packet by its header.
func (d *datapath) ListWatchedPorts() []agent.WatchedPort { return nil }

// DescribeSender implements agent.ReceptionReporter.
func (d *datapath) DescribeSender(peer string) ([]netip.Addr, time.Duration) {
	return d.senders.DescribeSender(peer)
}

// ListOutages implements agent.ReceptionReporter.
func (d *datapath) ListOutages() []agent.ReceptionOutage { return d.outages.ListOutages() }

// findSolePort returns the UDP port of the host's tunnels with link, or 0 if they have several.
func (v *hostView) findSolePort(link pb.Link) (sole uint16) {
	for number, port := range v.tunnelPorts {
		if pb.Link(port.Link) != link {
			continue
		}
		if sole != 0 {
			return 0
		}
		sole = number
	}
	return sole
}

// recordBacklogDrop records the arrival and the drop of the packet of event, which is hooks.Overflowed.
func (d *datapath) recordBacklogDrop(view *hostView, event *hooks.Event) {
	if !view.isLocal(event.OuterDestination.Get()) {
		return
	}
	packet, peer, link, _ := view.describePoint(event)
	encodedMark := event.Mark[:]
	if packet.HasCompactMark {
		encodedMark = nil
	}
	d.visitMutex.Lock()
	defer d.visitMutex.Unlock()
	packet.IsAddressed = d.isAddressed(view, event)
	if logged := d.tracer.ArriveFromTunnel(peer, link, encodedMark, &packet); logged.IsMarked() {
		d.hooks.ClaimFingerprint(event)
		d.tracer.Discard(logged, &agent.Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_receive}, &packet)
	}
}

// isOuterPacket reports whether event, a drop, is that of the tunnel packet in which v arrived.
func (v *visit) isOuterPacket(event *hooks.Event) bool {
	return v.arrival.Link != 0 && event.Source == v.arrival.Peer && event.Destination == v.arrival.OuterDestination
}

// checkMasters refuses a host in which a bond or a team above link, which has a role, has an XDP program. Its driver runs that
// program in each member, and only the master lists it.
func checkMasters(link netlink.Link, links []netlink.Link) error {
	for current := link; ; {
		index := slices.IndexFunc(links, func(other netlink.Link) bool { return other.Attrs().Index == current.Attrs().MasterIndex })
		if index < 0 || !slices.Contains([]string{"bond", "team"}, links[index].Type()) {
			return nil
		}
		current = links[index]
		if program := current.Attrs().Xdp; program != nil && program.Attached {
			return refuseOffload("%s, the master of %s, has an XDP program, which can drop or redirect packets before the hooks", current.Attrs().Name, link.Attrs().Name)
		}
	}
}
