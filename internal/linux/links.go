package linux

import (
	"slices"

	"github.com/vishvananda/netlink"
)

// linkLayout is how the interfaces of the host pass packets to each other. Its keys and values are interface indexes.
type linkLayout struct {
	// isInternal is set for an interface whose driver passes a packet to another one of the host, or back to its stack.
	isInternal map[uint32]bool
	// lowerIndexes has, for each port that is stacked on other interfaces, those by which its packets leave the host.
	lowerIndexes map[uint32][]uint32
}

func describeLinks(links []netlink.Link, described topology, tunnelInterfaces []string) linkLayout {
	layout := linkLayout{isInternal: map[uint32]bool{}, lowerIndexes: map[uint32][]uint32{}}
	for _, link := range links {
		attributes := link.Attrs()
		lowerIndexes := listLowerIndexes(link, links)
		if _, isPort := described.ports[attributes.Name]; isPort {
			layout.lowerIndexes[uint32(attributes.Index)] = lowerIndexes
			continue
		}
		layout.isInternal[uint32(attributes.Index)] = len(lowerIndexes) > 0 || (link.Type() == "veth" && attributes.NetNsID < 0) ||
			slices.Contains([]string{"geneve", "vxlan", "ifb", "vrf"}, link.Type()) || slices.Contains(tunnelInterfaces, attributes.Name)
	}
	return layout
}

// listLowerIndexes returns the lowest interfaces on which link is stacked.
func listLowerIndexes(link netlink.Link, links []netlink.Link) (indexes []uint32) {
	var isLower func(other netlink.Link) bool
	switch attributes := link.Attrs(); link.Type() {
	case "vlan", "macvlan", "ipvlan":
		isLower = func(other netlink.Link) bool {
			return attributes.NetNsID < 0 && other.Attrs().Index == attributes.ParentIndex
		}
	case "bond", "team", "bridge":
		isLower = func(other netlink.Link) bool { return other.Attrs().MasterIndex == attributes.Index }
	case "openvswitch":
		// A member may in turn be stacked on this interface, so the search ends at the members.
		for _, other := range links {
			if isOVSPort(other, links) {
				indexes = append(indexes, uint32(other.Attrs().Index))
			}
		}
		return indexes
	default:
		return nil
	}
	for _, other := range links {
		if !isLower(other) {
			continue
		}
		if lowest := listLowerIndexes(other, links); len(lowest) > 0 {
			indexes = append(indexes, lowest...)
		} else {
			indexes = append(indexes, uint32(other.Attrs().Index))
		}
	}
	return indexes
}

// isOVSPort reports whether link is a port of the kernel's Open vSwitch.
func isOVSPort(link netlink.Link, links []netlink.Link) bool {
	masterIndex := link.Attrs().MasterIndex
	return masterIndex != 0 && slices.ContainsFunc(links, func(master netlink.Link) bool {
		return master.Attrs().Index == masterIndex && master.Type() == "openvswitch"
	})
}
