package linux

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
)

// hashesPorts reports whether the multipath routes of family, "ipv4" or "ipv6", may depend on ports.
func hashesPorts(family string) bool {
	content, _ := os.ReadFile("/proc/sys/net/" + family + "/fib_multipath_hash_policy") // An unknown policy may use ports.
	policy := strings.TrimSpace(string(content))
	return policy != "0" && policy != "2"
}

// listPolicyMultipathPrefixes returns the destinations of the multipath routes outside the main table. A routing rule may
// select one by the tunnel's source address.
func listPolicyMultipathPrefixes(handle *netlink.Handle) (map[netip.Prefix]bool, error) {
	prefixes := map[netip.Prefix]bool{}
	err := handle.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		if route.Table != unix.RT_TABLE_MAIN && route.Type == unix.RTN_UNICAST && route.LinkIndex == 0 {
			if prefix, err := netip.ParsePrefix(route.Dst.String()); err == nil {
				prefixes[prefix] = true
			}
		}
		return true
	})
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil
	}
	return prefixes, err
}

// findMultipathPeers returns the peers whose next hop depends on the UDP source port.
func findMultipathPeers(peers agentprocess.Peers) (map[netip.Addr]bool, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("look up the routes to the peers: %w", err)
	}
	defer handle.Close()
	isMultipath, usesPorts := map[netip.Addr]bool{}, map[bool]bool{true: hashesPorts("ipv4"), false: hashesPorts("ipv6")}
	var prefixes map[netip.Prefix]bool
	if usesPorts[true] || usesPorts[false] {
		if prefixes, err = listPolicyMultipathPrefixes(handle); err != nil {
			return nil, fmt.Errorf("list the routes: %w", err)
		}
	}
	for address := range peers {
		if !usesPorts[address.Is4()] {
			continue
		}
		for bitCount := 0; len(prefixes) > 0 && bitCount <= address.BitLen(); bitCount++ {
			if prefixes[netip.PrefixFrom(address, bitCount).Masked()] {
				isMultipath[address] = true
			}
		}
		// A route with several next hops, or with a group of them, has no single interface.
		if routes, err := handle.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true}); err == nil && len(routes) > 0 && routes[0].LinkIndex == 0 {
			isMultipath[address] = true
		}
	}
	return isMultipath, nil
}
