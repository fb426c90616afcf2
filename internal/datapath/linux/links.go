package linux

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
)

// linkLayout is how the interfaces of the host pass packets to each other. Its keys and values are interface indexes.
type linkLayout struct {
	// isInternal is set for an interface whose driver passes a packet to another one of the host, or back to its stack.
	isInternal map[uint32]bool
	// lowerIndexes has, for each port that is stacked on other interfaces, those by which its packets leave the host.
	lowerIndexes map[uint32][]uint32
	// sendsVXLAN is set for a port that is, or is stacked on, a VXLAN interface.
	sendsVXLAN map[uint32]bool
	// isMirrorTunnel is set for a GRE or ERSPAN interface of Open vSwitch, which OVN adds for a mirror.
	isMirrorTunnel map[uint32]bool
	// hasOVSTunnel is set if a tunnel interface is a port of Open vSwitch.
	hasOVSTunnel bool
	// bridges has the Linux bridge of each interface that is a member of one.
	bridges map[uint32]*bridgeLayout
	// externalBridge, unless it is nil, has the external port. ownAddresses are those of the tunnels and bridges.
	externalBridge *bridgeLayout
	ownAddresses   map[hardwareAddress]bool
	dropLayout
}

// bridgeLayout is a Linux bridge.
type bridgeLayout struct {
	index, memberCount      int
	hasTunnel, filtersVLANs bool
	// downIndexes are the ports among its members that are down or have no carrier.
	downIndexes []uint32
}

// listBridges returns linkLayout.bridges.
func listBridges(links []netlink.Link, described topology, tunnelInterfaces []string) map[uint32]*bridgeLayout {
	byIndex, byMember := map[int]*bridgeLayout{}, map[uint32]*bridgeLayout{}
	for _, link := range links {
		if bridge, isBridge := link.(*netlink.Bridge); isBridge {
			byIndex[bridge.Index] = &bridgeLayout{index: bridge.Index, filtersVLANs: bridge.VlanFiltering != nil && *bridge.VlanFiltering}
		}
	}
	for _, link := range links {
		attributes := link.Attrs()
		if bridge := byIndex[attributes.MasterIndex]; bridge != nil {
			byMember[uint32(attributes.Index)] = bridge
			bridge.memberCount++
			bridge.hasTunnel = bridge.hasTunnel || isOverlayTunnel(link, links, described) || slices.Contains(tunnelInterfaces, attributes.Name)
			if _, isPort := described.ports[attributes.Name]; isPort && attributes.Flags&net.FlagRunning == 0 {
				bridge.downIndexes = append(bridge.downIndexes, uint32(attributes.Index))
			}
		}
	}
	return byMember
}

var greTypes = []string{"gretap", "ip6gretap", "erspan", "ip6erspan"}

// isTunnel reports whether the driver of link encapsulates a frame, and passes it to another interface of the host.
func isTunnel(link netlink.Link) bool {
	return link.Attrs().NetNsID < 0 && (link.Type() == "geneve" || link.Type() == "vxlan" || slices.Contains(greTypes, link.Type()))
}

// isOverlayTunnel reports whether link is a Geneve interface, or a VXLAN interface that is no port and carries none.
func isOverlayTunnel(link netlink.Link, links []netlink.Link, described topology) bool {
	if !isTunnel(link) || link.Type() != "vxlan" {
		return link.Type() == "geneve"
	}
	return !slices.ContainsFunc(links, func(other netlink.Link) bool {
		_, isPort := described.ports[other.Attrs().Name]
		return isPort && other.Type() != "openvswitch" && slices.Contains(listLowestLinks(other, links), link)
	})
}

// listLowestLinks is agentprocess.ListLowerLinks, or link itself if that is not stacked.
func listLowestLinks(link netlink.Link, links []netlink.Link) []netlink.Link {
	if lowest := agentprocess.ListLowerLinks(link, links); len(lowest) > 0 {
		return lowest
	}
	return []netlink.Link{link}
}

// listCarriers returns the lowest of links by which the packets of tunnel can leave. Unless it is bound to one, routes choose.
func listCarriers(tunnel netlink.Link, links []netlink.Link, described topology) (carriers []netlink.Link) {
	vxlan, isVXLAN := tunnel.(*netlink.Vxlan)
	for _, link := range links {
		attributes := link.Attrs()
		if isVXLAN && attributes.Index == vxlan.VtepDevIndex {
			return listLowestLinks(link, links)
		}
		if _, isPort := described.ports[attributes.Name]; !isPort && !isTunnel(link) && attributes.Flags&(net.FlagRunning|net.FlagLoopback) == net.FlagRunning &&
			len(agentprocess.ListLowerLinks(link, links)) == 0 {
			carriers = append(carriers, link)
		}
	}
	return carriers
}

// addPort sets the lowerIndexes and sendsVXLAN of port.
func (l *linkLayout) addPort(port netlink.Link, links []netlink.Link, described topology) {
	index := uint32(port.Attrs().Index)
	for _, lowest := range listLowestLinks(port, links) {
		exits := []netlink.Link{lowest}
		if isTunnel(lowest) && port.Type() != "openvswitch" {
			exits, l.sendsVXLAN[index] = listCarriers(lowest, links, described), l.sendsVXLAN[index] || lowest.Type() == "vxlan"
		}
		for _, exit := range exits {
			if exit != port {
				l.lowerIndexes[index] = append(l.lowerIndexes[index], uint32(exit.Attrs().Index))
			}
		}
	}
}

func describeLinks(links []netlink.Link, described topology, tunnelInterfaces []string) linkLayout {
	layout := linkLayout{isInternal: map[uint32]bool{}, lowerIndexes: map[uint32][]uint32{}, sendsVXLAN: map[uint32]bool{}}
	layout.bridges, layout.isMirrorTunnel = listBridges(links, described, tunnelInterfaces), map[uint32]bool{}
	layout.ownAddresses = map[hardwareAddress]bool{}
	layout.dropLayout = describeDropLayout(links, func(link netlink.Link) bool {
		_, isPort := described.ports[link.Attrs().Name]
		return isPort || isOverlayTunnel(link, links, described) || slices.Contains(tunnelInterfaces, link.Attrs().Name)
	})
	for _, link := range links {
		attributes := link.Attrs()
		if port, isPort := described.ports[attributes.Name]; isPort {
			if port.Name == agent.ExternalPortName {
				layout.externalBridge = layout.bridges[uint32(attributes.Index)]
			}
			layout.addPort(link, links, described)
			continue
		}
		isNextHop := link.Type() == "bridge" || isOverlayTunnel(link, links, described) || slices.Contains(tunnelInterfaces, attributes.Name)
		if isNextHop && len(attributes.HardwareAddr) == len(hardwareAddress{}) {
			layout.ownAddresses[hardwareAddress(attributes.HardwareAddr)] = true
		}
		layout.hasOVSTunnel = layout.hasOVSTunnel || (isTunnel(link) && agentprocess.IsOVSPort(link, links))
		if slices.Contains(greTypes, link.Type()) && agentprocess.IsOVSPort(link, links) {
			layout.isMirrorTunnel[uint32(attributes.Index)] = true
		}
		layout.isInternal[uint32(attributes.Index)] = len(agentprocess.ListLowerLinks(link, links)) > 0 || (link.Type() == "veth" && attributes.NetNsID < 0) ||
			slices.Contains([]string{"geneve", "vxlan", "ifb", "vrf"}, link.Type()) || slices.Contains(tunnelInterfaces, attributes.Name)
	}
	return layout
}

// listLinks returns the interfaces. The kernel interrupts a listing during which one is added or removed, so that is repeated.
func listLinks() (links []netlink.Link, err error) {
	const maxAttemptCount = 20
	for range maxAttemptCount {
		if links, err = netlink.LinkList(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("list the interfaces: %w", err)
	}
	return links, nil
}

// findGroupPolicyTunnel describes a VXLAN interface that copies skb->mark to the group policy of its header, or returns "".
func findGroupPolicyTunnel() (string, error) {
	links, err := listLinks()
	for _, link := range links {
		if vxlan, isVXLAN := link.(*netlink.Vxlan); isVXLAN && vxlan.GBP && !vxlan.FlowBased {
			return "the group policy of the VXLAN interface " + vxlan.Name, nil
		}
	}
	return "", err
}
