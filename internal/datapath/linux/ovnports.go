package linux

import (
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findOVNPort returns the interface index of the local port with key, or 0.
func (v *hostView) findOVNPort(key ovn.PortKey) uint32 {
	for index, port := range v.interfaces {
		if key.Port != 0 && port.TunnelKey == key.Port && port.Network == key.Network {
			return index
		}
	}
	return 0
}

// noteOVNCopy adds what event shows about the copies of v. OVN copies a packet that it floods, and one that it sends to a
// tunnel although its port is also bound here, as during a migration.
func (v *visit) noteOVNCopy(view *hostView, event *hooks.Event) {
	key := ovn.ParseOutputPort(event.Network, event.FirstOption)
	v.hasOVNCopies = v.hasOVNCopies || key.IsMulticast() || (event.Kind == hooks.Sent && view.findOVNPort(key) != 0)
}

// isMirroredCopy reports whether event is the send or the drop of a copy of v for a remote mirror. OVN uses GRE for nothing else.
func (d *datapath) isMirroredCopy(view *hostView, v *visit, event *hooks.Event) bool {
	return d.config.usesOVN && (event.Kind == hooks.SentElsewhere || event.Kind == hooks.Dropped) &&
		(view.isMirrorTunnel[event.InterfaceIndex] || (event.Protocol == unix.IPPROTO_GRE && v.packet.Flow.Protocol != unix.IPPROTO_GRE))
}

// noteLastCopy sets the lastCopy of v from event, which packet describes. A mirror's copy has lost its connection.
func (v *visit) noteLastCopy(event *hooks.Event, packet *agent.Packet) {
	held := v.newHeldDrop(event, packet)
	if held.isInferred = true; event.Kind != hooks.Upcalled {
		held.ConnectionState, held.ConnectionZone = 0, 0
	}
	if v.lastCopy == nil || (event.Kind == hooks.Upcalled && held.hasOwnHeader()) {
		v.lastCopy = &held
	}
}

// forgetMeteredCopies deletes the drops of v if event is an upcall of its only packet, and all were by meters. The packet has
// outlived them, so they were those of copies for ovn-controller.
func (d *datapath) forgetMeteredCopies(v *visit, event *hooks.Event) {
	if d.config.usesOVN && event.Kind == hooks.Upcalled && event.Version != 0 && event.HasOtherHeader == 0 &&
		!v.isForeign && !v.hasOVNCopies && !isFragment(&v.packet) && v.arrivalCount == 1 && v.queuedCount+v.sentCount == 0 &&
		len(v.drops) == 1 && v.dropCount == v.filteredCount && !v.drops[0].hasMixedReasons && d.hooks.GetReasonName(v.drops[0].Reason) == meterReason {
		v.drops, v.dropCount, v.filteredCount = nil, 0, 0
	}
}

// findUnreachedPort is findOVNPort for a port to which the kernel gave no copy of v.
func (d *datapath) findUnreachedPort(v *visit, key ovn.PortKey) uint32 {
	if index := d.view.Load().findOVNPort(key); !slices.Contains(v.queuedIndexes, index) {
		return index
	}
	return 0
}

// awaitsPortName reports whether a drop of v is at a port whose name is being verified.
func (d *datapath) awaitsPortName(v *visit) (isPending bool) {
	for _, held := range v.drops {
		isPending = d.isPortNamePending(held.portIndex, v.packet.Time) || isPending
	}
	for key := range v.portDrops {
		isPending = d.isPortNamePending(d.findUnreachedPort(v, key), v.packet.Time) || isPending
	}
	return isPending
}

// isOlderThanVisit reports whether the flows of explanation were installed before v began.
func (d *datapath) isOlderThanVisit(explanation *ovn.Explanation, v *visit) bool {
	return time.Since(explanation.Since) >= d.clock.Now()-v.packet.Time
}

// recordPortDrops records the copies of v that OVN's flows drop, and to whose ports the kernel gave none.
func (d *datapath) recordPortDrops(v *visit) {
	isProven, packet := v.portDrops != nil || !v.hasOVNCopies, v.latest[0].packet
	for _, held := range v.drops {
		// A copy that has lost its connection in an upcall cannot be simulated.
		hasLostConnection := v.hasOVNCopies && d.isOVNDrop(held) && !held.isInferred && held.ConnectionState == 0 && held.WasReinjected != 0 && len(v.portDrops) == 0
		packet, isProven = held.packet, isProven && !hasLostConnection
	}
	packet.Time, packet.FlowCounter = v.lastEventTime, agent.FlowCounter{}
	for key, explanation := range v.portDrops {
		// A port without an interface, such as a localnet port, leads out of the logical switch.
		index, isExternal := d.findUnreachedPort(v, key), d.view.Load().findOVNPort(key) == 0
		switch {
		case index == 0 && !isExternal:
		case !d.isOlderThanVisit(&explanation, v):
			isProven = false
		case isExternal:
			d.tracer.DiscardAtPort(v.logged, agent.ExternalPortName, explanation.Drop, &packet)
		default:
			d.tracer.DiscardAtPort(v.logged, d.getPortName(index, ""), explanation.Drop, &packet)
		}
	}
	if v.areCopiesRecorded = isProven; !isProven {
		d.declareUnproven(v.logged, v.packet.Time)
	}
}

// isFailedOutput reports whether held can be an output of Open vSwitch to a port that is down, or whose MTU is too small.
// The kernel frees such a packet before it has set the packet's interface (do_output, ovs_vport_send).
func (d *datapath) isFailedOutput(held heldDrop) bool {
	name := d.hooks.GetReasonName(held.Reason)
	return d.config.usesOVN && !held.hasMixedReasons && !held.isInferred && held.portName == "" && held.hasOwnHeader() && held.HasRoute == 0 &&
		(name == unspecifiedReason || dropReasons[name] == pb.DropReason_port_down)
}

// locateFailedOutput sets the exceededMTU of held, and its portIndex if v has copies, if only one port can have failed.
func (d *datapath) locateFailedOutput(v *visit, held *heldDrop) {
	var indexes []uint32
	for _, key := range held.explanation.OutputPorts {
		if index := d.findUnreachedPort(v, key); index != 0 {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) != 1 {
		return
	}
	if v.portDrops != nil {
		held.portIndex = indexes[0]
	}
	link, err := netlink.LinkByIndex(int(indexes[0]))
	if err == nil && d.hooks.GetReasonName(held.Reason) == unspecifiedReason && int(held.Size) > link.Attrs().MTU {
		held.exceededMTU = uint32(link.Attrs().MTU)
	}
}
