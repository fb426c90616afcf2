package linux

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hardwareAddress is an Ethernet address.
type hardwareAddress [6]byte

func getDestinationAddress(event *hooks.Event) hardwareAddress {
	return hardwareAddress(event.HardwareAddresses[:])
}

func (a hardwareAddress) isUnicast() bool { return a[0]&1 == 0 }

// lookUpForwardingEntry returns the port that the bridge with bridgeIndex has for address without a VLAN, or unix.ENOENT.
func lookUpForwardingEntry(bridgeIndex int, address hardwareAddress) (portIndex int, err error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETNEIGH, 0)
	request.AddData(&netlink.Ndmsg{Family: unix.AF_BRIDGE})
	request.AddData(nl.NewRtAttr(unix.NDA_MASTER, nl.Uint32Attr(uint32(bridgeIndex))))
	request.AddData(nl.NewRtAttr(unix.NDA_LLADDR, address[:]))
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEIGH)
	if err != nil || len(messages) == 0 {
		return 0, cmp.Or(err, error(unix.ENODATA))
	}
	entry, err := netlink.NeighDeserialize(messages[0])
	if err != nil {
		return 0, err
	}
	return entry.LinkIndex, nil
}

// isUnknownUnicast reports whether bridge has no port for address, and so floods a frame at eventTime. The caller holds visitMutex.
func (d *datapath) isUnknownUnicast(bridge *bridgeLayout, address hardwareAddress, eventTime time.Duration) bool {
	if !address.isUnicast() {
		return false
	}
	portIndex, isRead := d.findForwardingEntry(bridge, address, eventTime)
	return isRead && portIndex == 0
}

// isAddressed returns agent.Packet.IsAddressed for arrival. The caller holds visitMutex.
func (d *datapath) isAddressed(view *hostView, arrival *hooks.Event) bool {
	address := getDestinationAddress(arrival)
	if view.ownAddresses[address] || view.externalBridge == nil || !view.externalBridge.hasTunnel {
		return view.ownAddresses[address]
	}
	portIndex, _ := d.findForwardingEntry(view.externalBridge, address, time.Duration(arrival.Time))
	return portIndex != 0 && uint32(portIndex) == view.portIndexes[agent.ExternalPortName]
}

// findForwardingEntry returns the port that bridge had for address at eventTime, or 0, and whether that could be read.
func (d *datapath) findForwardingEntry(bridge *bridgeLayout, address hardwareAddress, eventTime time.Duration) (portIndex int, isRead bool) {
	if !bridge.filtersVLANs {
		portIndex, err := lookUpForwardingEntry(bridge.index, address)
		return portIndex, err == nil || errors.Is(err, unix.ENOENT)
	}
	portIndex, err := d.forwarding.findPort(forwardingKey{bridge.index, address}, eventTime)
	return portIndex, err == nil
}

// noteFlood sets the isFlooded and the downIndexes of v from event, which packet describes.
func (d *datapath) noteFlood(view *hostView, v *visit, event *hooks.Event, packet *agent.Packet) {
	address, network := getDestinationAddress(event), packet.Flow.Network
	var bridge *bridgeLayout
	switch {
	case event.Kind == hooks.Sent && event.Link != 0 && ovn.ParseOutputPort(event.Network, event.FirstOption).IsMulticast():
		v.isFlooded = address.isUnicast()
	case event.Kind == hooks.Sent && event.Link != 0 && address == getDestinationAddress(&v.arrival):
		if found := view.bridges[v.arrival.InterfaceIndex]; found != nil && found.hasTunnel {
			bridge, network = found, v.packet.Flow.Network
		}
	case event.Kind == hooks.Queued && event.Link == 0:
		bridge = view.bridges[event.InterfaceIndex]
	case event.Kind == hooks.Dropped && v.mayHaveEnteredBridgeBy(view, event.InterfaceIndex) && d.hooks.GetReasonName(event.Reason) == noTargetReason:
		bridge, address, network = view.bridges[event.InterfaceIndex], getDestinationAddress(&v.arrival), v.packet.Flow.Network
	}
	isAtNIC := event.Link == 0 && view.portIndexes[agent.ExternalPortName] != event.InterfaceIndex
	if v.isFlooded || bridge == nil || (isAtNIC && len(bridge.downIndexes) == 0) || !d.isUnknownUnicast(bridge, address, packet.Time) {
		return
	}
	v.isFlooded = true
	for _, index := range bridge.downIndexes {
		if port := view.interfaces[index]; port != nil && port.Network == network && index != v.arrival.InterfaceIndex {
			v.downIndexes = append(v.downIndexes, index)
		}
	}
}

// mayHaveEnteredBridgeBy reports whether the frame of v can have come by the bridge port with interfaceIndex. A packet from a
// tunnel arrives at the underlay, and its frame at the tunnel's interface.
func (v *visit) mayHaveEnteredBridgeBy(view *hostView, interfaceIndex uint32) bool {
	port := view.interfaces[interfaceIndex]
	return interfaceIndex == v.arrival.InterfaceIndex || v.arrival.Link != 0 && (port == nil || !port.role.IsPort())
}

// recordDownPorts records the ports that a flood of v has omitted because they are down. A bridge forgets the addresses of such a
// port, so it floods that port's packets to the others (br_stp_disable_port).
func (d *datapath) recordDownPorts(v *visit) {
	for _, index := range v.downIndexes {
		port := d.view.Load().interfaces[index]
		if port == nil || slices.Contains(v.queuedIndexes, index) || slices.ContainsFunc(v.drops, func(held heldDrop) bool { return held.portIndex == index }) {
			continue
		}
		for _, latest := range v.latest {
			latest.packet.Time, latest.packet.FlowCounter = v.lastEventTime, agent.FlowCounter{}
			d.tracer.DiscardAtPort(v.logged, port.Name, &agent.Drop{Reason: pb.DropReason_port_down}, &latest.packet)
		}
	}
}
