package linux_test

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TestEachEndOfANeighborsQueueIsNoNeighbor empties the queue of an unresolved next hop in each way that a command can.
func TestEachEndOfANeighborsQueueIsNoNeighbor(t *testing.T) {
	const markCount = 3
	for family, addresses := range map[string]struct{ source, destination, nextHop string }{
		"4": {guestAddresses[0].String(), "10.0.0.9", "192.0.2.99"},
		"6": {"fd00::1", "fd00::9", "fd01::99"},
	} {
		deletion := "ip neighbor delete " + addresses.nextHop + " dev eth0"
		for name, test := range map[string]struct{ errorRoute, command string }{
			"the entry is deleted": {"dev tap0", deletion},
			// The ICMP error about the first packet starts a new resolution, as a concurrent packet does, and the kernel purges the others.
			"a packet arrives while the entry fails": {"via " + addresses.nextHop + " dev eth0", deletion},
			"the interface's address changes":        {"dev tap0", "ip link set eth0 address 02:00:00:00:00:55; ip link set eth0 address 02:00:00:00:00:56"},
		} {
			t.Run(fmt.Sprintf("IPv%s/%s", family, name), func(t *testing.T) {
				t.Parallel()
				host := startPair(t)[0]
				requireSuccess(t, host.SetParameter("ipv6/conf/all/disable_ipv6", "0"), host.guest.SetParameter("ipv6/conf/all/disable_ipv6", "0"),
					host.SetParameter("ipv6/conf/all/forwarding", "1"), host.SetParameter("ipv4/icmp_ratelimit", "0"), host.SetParameter("ipv6/icmp/ratelimit", "0"),
					host.SetParameter("ipv"+family+"/neigh/eth0/retrans_time_ms", "60000"), host.guest.RunIP("address add fd00::1/64 dev eth0 nodad"),
					host.RunIP("address add fd01::1/64 dev eth0 nodad", "route add "+addresses.source+" "+test.errorRoute,
						fmt.Sprintf("route add %s via %s", addresses.destination, addresses.nextHop),
						fmt.Sprintf("route add %s via %s table %d", addresses.destination, addresses.nextHop, conformance.Network)))
				tuple := flow.Tuple{
					Protocol: flow.UDP, Source: netip.MustParseAddr(addresses.source), SourcePort: 4000, Destination: netip.MustParseAddr(addresses.destination), DestinationPort: 5000,
				}
				var socket net.PacketConn
				requireSuccess(t, host.guest.Do(func() (err error) {
					socket, err = net.ListenPacket("udp"+family, ":4000")
					return err
				}))
				defer socket.Close()
				host.startAgent(t)
				c, sentCount := connectCollector(t, host.Dial), 0
				c.openSampler(tuple.Selector(), markCount, 100)
				waitUntil(t, "all marks are used", func() bool {
					for _, port := range []uint16{tuple.DestinationPort + 1, tuple.DestinationPort} {
						_, err := socket.WriteTo(make([]byte, 300), net.UDPAddrFromAddrPort(netip.AddrPortFrom(tuple.Destination, port)))
						requireSuccess(t, err)
						sentCount++
					}
					runShell(t, host, test.command)
					c.fetch()
					return c.countRecords(pb.EventKind_arrive) == markCount
				})
				if dropCount := c.countRecords(pb.EventKind_error); dropCount != markCount || c.gapCount > 0 {
					t.Errorf("the host has %d drops and %d gaps, expected only %d drops", dropCount, c.gapCount, markCount)
				}
				for _, logged := range c.records {
					if logged.GetKind() == pb.EventKind_error && logged.GetDrop().GetReason() != pb.DropReason_no_neighbor {
						t.Fatalf("the drop is {%v}, expected no_neighbor", logged.GetDrop())
					}
				}
				c.waitForDrops(" no_neighbor", 1, func() int { return sentCount })
			})
		}
	}
}
