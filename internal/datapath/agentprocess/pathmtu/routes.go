package pathmtu

import (
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// findUnderlayMTU returns the least MTU of the links that underlayNames lists.
func findUnderlayMTU(links []netlink.Link, underlayNames []string) int {
	const maxIPSize = 1<<16 - 1
	mtu := maxIPSize
	for _, link := range links {
		if slices.Contains(underlayNames, link.Attrs().Name) {
			mtu = min(mtu, link.Attrs().MTU)
		}
	}
	return mtu
}

// FindLocalMTUs returns the MTU toward each key of peers: the least of its route, that route's interface and the underlay
// interfaces. It is 0 for a peer without a route, which is then sent no mark.
func FindLocalMTUs(peers map[netip.Addr]string, links []netlink.Link, underlayNames []string) (map[netip.Addr]int, error) {
	underlayMTU, linkMTUs := findUnderlayMTU(links, underlayNames), map[int]int{}
	for _, link := range links {
		linkMTUs[link.Attrs().Index] = link.Attrs().MTU
	}
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	pathMTUs := map[netip.Addr]int{}
	for address := range peers {
		routes, err := handle.RouteGet(address.AsSlice())
		if pathMTUs[address] = 0; err == nil && len(routes) > 0 {
			if pathMTUs[address] = min(underlayMTU, linkMTUs[routes[0].LinkIndex]); routes[0].MTU != 0 {
				pathMTUs[address] = min(pathMTUs[address], routes[0].MTU)
			}
		}
	}
	return pathMTUs, nil
}
