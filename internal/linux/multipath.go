package linux

import (
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/agentprocess"
)

// hashesPorts reports whether the multipath routes of family, "ipv4" or "ipv6", may depend on ports.
func hashesPorts(family string) bool {
	content, _ := os.ReadFile("/proc/sys/net/" + family + "/fib_multipath_hash_policy") // An unknown policy may use ports.
	policy := strings.TrimSpace(string(content))
	return policy != "0" && policy != "2"
}

// findMultipathPeers returns the peers whose next hop depends on the UDP source port.
func findMultipathPeers(peers agentprocess.Peers) (map[netip.Addr]bool, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("look up the routes to the peers: %w", err)
	}
	defer handle.Close()
	isMultipath, usesPorts := map[netip.Addr]bool{}, map[bool]bool{true: hashesPorts("ipv4"), false: hashesPorts("ipv6")}
	for address := range peers {
		if !usesPorts[address.Is4()] {
			continue
		}
		// A route with several next hops, or with a group of them, has no single interface.
		if routes, err := handle.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true}); err == nil && len(routes) > 0 && routes[0].LinkIndex == 0 {
			isMultipath[address] = true
		}
	}
	return isMultipath, nil
}
