package agentprocess

import (
	"slices"

	"github.com/vishvananda/netlink"
)

// ListLowerLinks returns the lowest of links on which link is stacked. A packet that link has sent can still be lost there.
func ListLowerLinks(link netlink.Link, links []netlink.Link) (lowest []netlink.Link) {
	var isLower func(other netlink.Link) bool
	switch attributes := link.Attrs(); link.Type() {
	case "vlan", "macvlan", "ipvlan", "macsec":
		isLower = func(other netlink.Link) bool {
			return attributes.NetNsID < 0 && other.Attrs().Index == attributes.ParentIndex
		}
	case "bond", "team", "bridge":
		isLower = func(other netlink.Link) bool { return other.Attrs().MasterIndex == attributes.Index }
	case "openvswitch":
		// A member may in turn be stacked on this interface, so the search ends at the members.
		return slices.DeleteFunc(slices.Clone(links), func(other netlink.Link) bool { return !IsOVSPort(other, links) })
	default:
		return nil
	}
	for _, other := range links {
		if !isLower(other) {
			continue
		}
		if below := ListLowerLinks(other, links); len(below) > 0 {
			lowest = append(lowest, below...)
		} else {
			lowest = append(lowest, other)
		}
	}
	return lowest
}

// IsOVSPort reports whether link is a port of the kernel's Open vSwitch.
func IsOVSPort(link netlink.Link, links []netlink.Link) bool {
	masterIndex := link.Attrs().MasterIndex
	return masterIndex != 0 && slices.ContainsFunc(links, func(master netlink.Link) bool {
		return master.Attrs().Index == masterIndex && master.Type() == "openvswitch"
	})
}
