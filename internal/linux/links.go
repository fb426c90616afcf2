package linux

import (
	"slices"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/internal/agentprocess"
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
		var lowerIndexes []uint32
		for _, lower := range agentprocess.ListLowerLinks(link, links) {
			lowerIndexes = append(lowerIndexes, uint32(lower.Attrs().Index))
		}
		if _, isPort := described.ports[attributes.Name]; isPort {
			layout.lowerIndexes[uint32(attributes.Index)] = lowerIndexes
			continue
		}
		layout.isInternal[uint32(attributes.Index)] = len(lowerIndexes) > 0 || (link.Type() == "veth" && attributes.NetNsID < 0) ||
			slices.Contains([]string{"geneve", "vxlan", "ifb", "vrf"}, link.Type()) || slices.Contains(tunnelInterfaces, attributes.Name)
	}
	return layout
}
