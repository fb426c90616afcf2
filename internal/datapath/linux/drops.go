package linux

import (
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// isEncapsulated reports whether event, a drop with another IP header than the marked packet's, can be that of its tunnel
// packet. An ICMP error or a TCP reset in reply to the packet may have its slot too.
func (d *datapath) isEncapsulated(v *visit, event *hooks.Event) bool {
	if event.Protocol == flow.UDP {
		return event.FragmentOffset != 0 || d.hooks.IsTunnelPort(event.DestinationPort) || v.isOuterPacket(event)
	}
	return event.Protocol != flow.TCP && event.Protocol != flow.ICMP && event.Protocol != flow.ICMPv6
}

// heldDrop is the last drop of some bytes of a marked packet, which packet describes.
type heldDrop struct {
	hooks.Event
	packet agent.Packet
	// portName is the port for which the copy was bound, if the kernel had chosen one. portIndex may also be from OVN's flows.
	portName  string
	portIndex uint32
	// hasMixedReasons is set if another copy of them was dropped for another reason.
	hasMixedReasons bool
	// isInferred is set for visit.lastCopy, which is a drop only if a rule of OVN drops the packet.
	isInferred bool
	// isExplained, explanation and exceededMTU are set by explainVisits.
	isExplained bool
	explanation ovn.Explanation
	exceededMTU uint32
}

// addDrop adds event, which packet describes, to v if it is the drop of a copy that the switch could have forwarded.
func (d *datapath) addDrop(v *visit, event *hooks.Event, packet *agent.Packet) {
	if v.isForeign {
		v.dropCount, v.drops = v.dropCount+1, []heldDrop{{Event: *event}}
		return
	}
	name := d.hooks.GetReasonName(event.Reason)
	if d.isDiscardedCopy(v, event, name) || (event.HasOtherHeader != 0 && !d.isEncapsulated(v, event)) {
		return
	}
	// A shaper that drops every segment of a buffer first frees that buffer, without a reason.
	if index := slices.IndexFunc(v.drops, func(held heldDrop) bool {
		return held.SegmentCount > 1 && event.SegmentCount == 1 && held.InterfaceIndex == event.InterfaceIndex && d.hooks.GetReasonName(held.Reason) == unspecifiedReason
	}); index >= 0 {
		v.dropCount, v.drops = v.dropCount-1, slices.Delete(v.drops, index, index+1)
	}
	// Below a stacked port, a filter follows the port's qdisc.
	if v.dropCount++; len(v.stackedCopies) == 0 && (hooks.IsFilterReason(name) || name == meterReason) {
		v.filteredCount++
	}
	if _, isProven := dropReasons[name]; !isProven {
		return
	}
	added := v.newHeldDrop(event, packet)
	if port := d.view.Load().interfaces[event.InterfaceIndex]; port != nil && port.role.IsPort() && event.InterfaceIndex != v.arrival.InterfaceIndex {
		added.portName, added.portIndex = port.Name, event.InterfaceIndex
	}
	if index := slices.IndexFunc(v.drops, func(held heldDrop) bool {
		return held.portName == added.portName && held.packet.FragmentOffset == added.packet.FragmentOffset && held.packet.FragmentLength == added.packet.FragmentLength
	}); index >= 0 {
		// The meter of an ACL's log drops only the copy for ovn-controller.
		added.hasMixedReasons = v.drops[index].hasMixedReasons || (v.drops[index].Reason != added.Reason && (!d.isOVNDrop(added) || !d.isOVNDrop(v.drops[index])))
		v.drops[index] = added
	} else {
		v.drops = append(v.drops, added)
	}
}

// newHeldDrop returns event, which packet describes, with the last known header of v if it lacks that.
func (v *visit) newHeldDrop(event *hooks.Event, packet *agent.Packet) heldDrop {
	held := heldDrop{Event: *event, packet: *v.findLatest(event)}
	if network := held.packet.Flow.Network; held.hasOwnHeader() {
		held.packet = *packet
		held.packet.Flow.Network = network
	}
	held.packet.Time, held.packet.FlowCounter = packet.Time, agent.FlowCounter{}
	return held
}

func (h *heldDrop) hasOwnHeader() bool { return h.Version != 0 && h.HasOtherHeader == 0 }

// wasIgnored reports whether the host has freed the tunnel packet of v, a foreign visit, as it came.
func (v *visit) wasIgnored() bool {
	return len(v.drops) > 0 && v.drops[0].Destination == v.arrival.OuterDestination && v.drops[0].HasOtherHeader != 0 && v.queuedCount == 0 && !v.hasUnlistedCopy
}

// recordDrops gives each visit its error records, a gap, or nothing for a proven drop without a reason.
func (d *datapath) recordDrops(ctx context.Context, unsent []*visit) {
	for _, v := range unsent {
		if v.isRecorded = true; v.isForeign {
			if !v.wasIgnored() {
				d.tracer.DeclareLostRecords(v.tag, v.packet.Time, d.clock.Now())
			}
			continue
		}
		if v.hasUnknownSource {
			d.recordUnknownSource(v)
			continue
		}
		if d.recordDownPorts(v); v.hasLeft() {
			d.recordPortDrops(v)
			d.recordCopyDrops(ctx, v)
			continue
		}
		if v.routeFailure != nil && v.queuedCount+v.sentCount+len(v.drops) == 0 && !v.hasUnlistedCopy {
			d.tracer.Discard(v.logged, v.routeFailure, &v.packet)
			if !isFragment(&v.packet) {
				continue
			}
		}
		if v.queuedCount > 0 && !v.hasOVNCopies && !isFragment(&v.packet) {
			// The packet has reached a qdisc, so it has passed every meter.
			v.drops = slices.DeleteFunc(v.drops, func(held heldDrop) bool { return d.mayBeMeteredCopy(v, &held) })
		}
		if len(v.drops) == 0 || v.hasQueuedCopy() || v.hasUnlistedCopy {
			d.declareUnproven(v.logged, v.packet.Time)
			continue
		}
		d.recordPortDrops(v)
		// A fragment without an outcome must not pass for a silent drop, unless the reassembled datagram was dropped.
		isProven := !isFragment(&v.packet) || v.sentCount+v.dropCount >= v.arrivalCount ||
			slices.ContainsFunc(v.drops, func(held heldDrop) bool { return !isFragment(&held.packet) })
		for index := range v.drops {
			if drop := d.findCause(ctx, v, &v.drops[index]); drop == nil {
				isProven = false
			} else if drop.Reason != pb.DropReason_unknown || drop.Detail != "" || (!isFragment(&v.packet) && v.sentCount+len(v.drops) > 1) {
				// Beside the record of another copy, the lack of one does not show a drop.
				d.tracer.DiscardAtPort(v.logged, d.getPortName(v.drops[index].portIndex, v.drops[index].portName), drop, &v.drops[index].packet)
			}
		}
		if !isProven {
			d.declareUnproven(v.logged, v.packet.Time)
		}
	}
}

// recordCopyDrops records the drops of v, of which another copy has left. That one may be a mirror's.
func (d *datapath) recordCopyDrops(ctx context.Context, v *visit) {
	for index := range v.drops {
		// Open vSwitch and drivers also free packets that they have sent.
		held := &v.drops[index]
		name := d.hooks.GetReasonName(held.Reason)
		if name == lastActionReason || name == explicitDropReason || d.isOVNDrop(*held) || isHostStackReason(name) {
			continue
		}
		if drop := d.findCause(ctx, v, held); drop != nil && (name != unspecifiedReason || drop.Reason != pb.DropReason_unknown) {
			d.tracer.DiscardAtPort(v.logged, d.getPortName(held.portIndex, held.portName), drop, &held.packet)
		}
	}
}

// findCause returns nil unless held, a drop of v, is proven.
func (d *datapath) findCause(ctx context.Context, v *visit, held *heldDrop) *agent.Drop {
	name := d.hooks.GetReasonName(held.Reason)
	reason := dropReasons[name]
	drop, at := &agent.Drop{Reason: reason}, d.view.Load().interfaces[held.InterfaceIndex]
	switch {
	case held.hasMixedReasons && !d.config.usesOVN:
		return &agent.Drop{Reason: pb.DropReason_unknown}
	case held.hasMixedReasons:
		// One of the drops may only be that of a packet for ovn-controller.
		return nil
	case name == netfilterReason && v.carrier != nftrace.NoCarrier:
		arrivalTime := time.Now().Add(v.packet.Time - d.clock.Now())
		if denial := d.nftables.TakeDenial(ctx, nftrace.PacketKey{Carrier: v.carrier, SocketMark: held.SocketMark}, arrivalTime); denial != nil || d.nftables.MayLackVerdict(arrivalTime) {
			return denial
		}
	case d.isOVNDrop(*held):
		return d.findOVNCause(v, held)
	case held.exceededMTU != 0:
		drop.Reason, drop.MTU = pb.DropReason_mtu_exceeded, held.exceededMTU
	case held.HasNoCarrier != 0 && (v.queuedCount > 0 || slices.Contains(hooks.QueueReasonNames, name)):
		// An interface without a role, such as a bridge, has no event Queued.
		drop.Reason = pb.DropReason_port_down
	case name == unspecifiedReason && v.queuedCount == 0 && d.isBridgedToItsArrival(v, held):
		drop.Reason, drop.Detail = pb.DropReason_forwarding_database, "the destination's entry has the port on which the frames arrived"
	case name == unspecifiedReason && v.queuedCount == 0:
		return inferCause(v, held)
	case name == unspecifiedReason && held.IsInDriver == 0 && hasDelayControl(int(held.InterfaceIndex)):
		drop.Reason, drop.Queue = pb.DropReason_queue_full, at.getQueue()
	case name == "IP_INHDR" && held.hasOwnHeader() && held.Lifetime <= 1:
		drop.Reason = pb.DropReason_ttl_expired
	case name == backlogReason && v.queuedCount == 0:
		drop.Queue = pb.Queue_receive
	case reason == pb.DropReason_queue_full:
		drop.Queue = at.getQueue()
	}
	d.refineDrop(drop, v, held, name)
	return drop
}

// getQueue returns the kind of the qdisc of i, which is nil for an interface without a role.
func (i *hookedInterface) getQueue() pb.Queue {
	if i != nil && i.role.IsPort() && i.Name != agent.ExternalPortName {
		return pb.Queue_vm_nic
	}
	return pb.Queue_transmit
}
