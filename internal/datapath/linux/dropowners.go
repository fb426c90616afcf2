package linux

import (
	"errors"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// A counted drop has no visit, so the layout of the host must show whose packet it was, and whether it was only a copy.

// dropLayout is the part of linkLayout for the drop history.
type dropLayout struct {
	// uppers has, for each hooks.UpperInterface, the interfaces from which it can have a packet.
	uppers map[uint32][]uint32
	// addresses has the Ethernet address of each interface that has one, and isHostAddress all of them.
	addresses     map[uint32]hardwareAddress
	isHostAddress map[hardwareAddress]bool
	// isLower is set for an interface that carries the frames of another, and isIFB for one that returns them to their interface.
	isLower, isIFB map[uint32]bool
}

// describeDropLayout returns the layout of links. isOrigin holds for the ports and the tunnels.
func describeDropLayout(links []netlink.Link, isOrigin func(netlink.Link) bool) dropLayout {
	layout := dropLayout{
		uppers: map[uint32][]uint32{}, addresses: map[uint32]hardwareAddress{}, isHostAddress: map[hardwareAddress]bool{},
		isLower: map[uint32]bool{}, isIFB: map[uint32]bool{},
	}
	byIndex, origins, lowerIndexes := map[uint32]netlink.Link{}, map[uint32]bool{}, map[uint32][]uint32{}
	for _, link := range links {
		byIndex[uint32(link.Attrs().Index)] = link
	}
	for index, link := range byIndex {
		attributes := link.Attrs()
		if len(attributes.HardwareAddr) == len(hardwareAddress{}) {
			address := hardwareAddress(attributes.HardwareAddr)
			layout.addresses[index], layout.isHostAddress[address] = address, true
		}
		origins[index], layout.isIFB[index] = isOrigin(link), link.Type() == "ifb"
		if masterIndex := uint32(attributes.MasterIndex); byIndex[masterIndex] != nil {
			if layout.isLower[index] = true; byIndex[masterIndex].Type() != "openvswitch" {
				lowerIndexes[masterIndex] = append(lowerIndexes[masterIndex], index)
			}
		}
		if parentIndex := uint32(attributes.ParentIndex); attributes.NetNsID < 0 && slices.Contains([]string{"vlan", "macvlan", "ipvlan", "macsec"}, link.Type()) {
			layout.isLower[parentIndex], lowerIndexes[index] = true, append(lowerIndexes[index], parentIndex)
		}
	}
	// A veth pair inside the host passes on what the other members of its peer's bridge have received, as in OpenStack's hybrid plug.
	for index, link := range byIndex {
		peerIndex := uint32(link.Attrs().ParentIndex)
		if peer := byIndex[peerIndex]; link.Type() == "veth" && link.Attrs().NetNsID < 0 && peer != nil && !origins[peerIndex] {
			if master := byIndex[uint32(peer.Attrs().MasterIndex)]; master != nil && master.Type() == "bridge" {
				lowerIndexes[index] = slices.DeleteFunc(slices.Clone(lowerIndexes[uint32(master.Attrs().Index)]), func(member uint32) bool { return member == peerIndex })
			}
		}
	}
	for index := range lowerIndexes {
		if senders := listSenders(index, lowerIndexes, origins); !origins[index] && slices.ContainsFunc(senders, func(sender uint32) bool { return origins[sender] }) {
			layout.uppers[index] = senders
		}
	}
	return layout
}

// listSenders follows lowerIndexes from upperIndex, and returns the origins and the other interfaces at which that ends.
func listSenders(upperIndex uint32, lowerIndexes map[uint32][]uint32, origins map[uint32]bool) (senders []uint32) {
	isVisited := map[uint32]bool{upperIndex: true}
	for pending := slices.Clone(lowerIndexes[upperIndex]); len(pending) > 0; pending = pending[1:] {
		index := pending[0]
		if isVisited[index] {
			continue
		}
		if isVisited[index] = true; origins[index] || len(lowerIndexes[index]) == 0 {
			senders = append(senders, index)
		} else {
			pending = append(pending, lowerIndexes[index]...)
		}
	}
	return senders
}

func (v *hostView) listDropRelations() map[uint32]hooks.Relation {
	relations := map[uint32]hooks.Relation{}
	for index := range v.bridges {
		relations[index] = hooks.BridgeMember
	}
	for index := range v.uppers {
		if v.interfaces[index] == nil {
			relations[index] = hooks.UpperInterface
		}
	}
	return relations
}

// addressTables reads, for one collection, behind which interfaces Ethernet addresses are. An address has none if that fails.
type addressTables struct {
	// listed has the interfaces of each address, for each address family that has been listed.
	listed map[int]map[hardwareAddress][]uint32
}

func (t *addressTables) listInterfaces(family int, address hardwareAddress) []uint32 {
	if t.listed == nil {
		t.listed = map[int]map[hardwareAddress][]uint32{}
	}
	if t.listed[family] == nil {
		t.listed[family] = map[hardwareAddress][]uint32{}
		entries, err := netlink.NeighList(0, family)
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
			return nil
		}
		for _, entry := range entries {
			if len(entry.HardwareAddr) == len(address) && (family != unix.AF_BRIDGE || entry.MasterIndex != 0) {
				key := hardwareAddress(entry.HardwareAddr)
				t.listed[family][key] = append(t.listed[family][key], uint32(entry.LinkIndex))
			}
		}
	}
	return t.listed[family][address]
}

// listMembers returns the members on which bridge has address. With VLANs it can have several.
func (t *addressTables) listMembers(view *hostView, bridge *bridgeLayout, address hardwareAddress) []uint32 {
	if bridge.filtersVLANs {
		return slices.DeleteFunc(slices.Clone(t.listInterfaces(unix.AF_BRIDGE, address)), func(index uint32) bool { return view.bridges[index] != bridge })
	}
	if index, err := lookUpForwardingEntry(bridge.index, address); err == nil {
		return []uint32{uint32(index)}
	}
	return nil
}

// findSender returns the interface by which the packets of key entered the host. It returns 0 and false if that is an unknown one
// among several, of which one is a port.
func (t *addressTables) findSender(view *hostView, key *hooks.DropKey) (index uint32, isKnown bool) {
	senders, source := view.uppers[key.InputIndex], hardwareAddress(key.HardwareAddresses[6:])
	switch {
	case view.interfaces[key.InputIndex] != nil || !slices.ContainsFunc(senders, view.isPort):
		return key.InputIndex, true
	case len(senders) == 1:
		return senders[0], true
	case view.isHostAddress[source]:
		// The host has routed the packet, and replaced its Ethernet header.
		return 0, false
	}
	// One bridge answers a lookup. For several, and for ports without one, the tables are listed.
	var found []uint32
	if bridge := view.bridges[senders[0]]; bridge != nil && !slices.ContainsFunc(senders, func(sender uint32) bool { return view.bridges[sender] != bridge }) {
		found = t.listMembers(view, bridge, source)
	} else if found = slices.Clone(t.listInterfaces(unix.AF_BRIDGE, source)); slices.ContainsFunc(senders, func(sender uint32) bool { return view.bridges[sender] == nil }) {
		found = append(found, t.listInterfaces(unix.AF_UNSPEC, source)...)
	}
	found = slices.DeleteFunc(found, func(index uint32) bool { return !slices.Contains(senders, index) })
	if slices.Sort(found); len(slices.Compact(found)) != 1 {
		return 0, false
	}
	return found[0], true
}

func (v *hostView) isPort(index uint32) bool {
	return v.interfaces[index] != nil && v.interfaces[index].role.IsPort()
}

// mayBeCopy reports whether another copy of the packets of key may have reached their destination.
func (t *addressTables) mayBeCopy(view *hostView, key *hooks.DropKey) bool {
	destination, source := hardwareAddress(key.HardwareAddresses[:]), hardwareAddress(key.HardwareAddresses[6:])
	input, current := key.InputIndex, key.InterfaceIndex
	isFromVM := view.isPort(input) && view.interfaces[input].Name != agent.ExternalPortName
	switch bridge := view.bridges[current]; {
	case destination == hardwareAddress{}:
		return false
	case bridge == nil:
		// The host gives a frame that it routes the address of the interface. A mirror leaves the frame as it is.
		address, hasAddress := view.addresses[current]
		return hasAddress && source != address && input != 0 && input != current && key.RouteIndex == 0 && view.interfaces[current] == nil &&
			view.uppers[current] == nil && !view.isLower[current] && !view.isIFB[current]
	case view.isHostAddress[destination]:
		return false
	case input == current:
		// Another switch may have flooded a frame whose destination is not behind this bridge.
		return !isFromVM && !slices.ContainsFunc(t.listMembers(view, bridge, destination), func(index uint32) bool { return index != input })
	case isFromVM && view.bridges[input] == bridge && bridge.memberCount == 2:
		return false
	default:
		return !slices.Contains(t.listMembers(view, bridge, destination), current) && (!view.isPort(current) || !isGuestAddress(view, current, destination))
	}
}

// isGuestAddress reports whether address is known to be that of the guest's end of the port with portIndex. A bridge forgets the
// address of a guest that sends nothing.
func isGuestAddress(view *hostView, portIndex uint32, address hardwareAddress) bool {
	// libvirt gives a TAP interface its guest's address, with this first byte.
	const tapAddressPrefix = 0xFE
	if own := view.addresses[portIndex]; own[0] == tapAddressPrefix && slices.Equal(own[1:], address[1:]) {
		return true
	}
	port, err := netlink.LinkByIndex(int(portIndex))
	if err != nil || port.Type() != "veth" || port.Attrs().NetNsID < 0 {
		return false
	}
	request, peer := nl.NewNetlinkRequest(unix.RTM_GETLINK, 0), nl.NewIfInfomsg(unix.AF_UNSPEC)
	peer.Index = int32(port.Attrs().ParentIndex)
	request.AddData(peer)
	request.AddData(nl.NewRtAttr(unix.IFLA_TARGET_NETNSID, nl.Uint32Attr(uint32(port.Attrs().NetNsID))))
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil || len(messages) == 0 {
		return false
	}
	link, err := netlink.LinkDeserialize(nil, messages[0])
	return err == nil && slices.Equal([]byte(link.Attrs().HardwareAddr), address[:])
}
