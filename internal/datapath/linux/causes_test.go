package linux_test

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func runShell(t *testing.T, host *pairedHost, script string) {
	t.Helper()
	if output, err := host.Run(nil, "sh", "-ec", script); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// TestDropHasTheKernelsCause sends datagrams between two guests through a fault that drops all of them.
func TestDropHasTheKernelsCause(t *testing.T) {
	const sender, receiver, markCount = 0, 1, 3
	const inputChain = "nft 'add table ip t; add chain ip t c { type filter hook prerouting priority -500; }; add rule ip t c "
	const markReader = "add rule inet lab acl meta mark & 0x10000 == 0x10000 accept; "
	const bridge = "ip link add br0 address 02:00:00:00:00:78 up type bridge; ip link set tap0 address 02:00:00:00:00:77 master br0; " +
		"ip link set geneve0 address 02:00:00:00:00:79"
	for name, test := range map[string]struct {
		hostIndex  int
		fault      string
		agentFlags []string
		expected   string
	}{
		"a chain of the netdev family": {
			sender, "nft 'add table netdev t; add chain netdev t c { type filter hook ingress device tap0 priority 0; policy drop; }'", nil, "netfilter: ",
		},
		"iptables-legacy":  {sender, "iptables-legacy -P FORWARD DROP", nil, "netfilter: the host uses iptables-legacy"},
		"without nftables": {sender, "nft add rule inet lab acl drop", []string{"--nftables=false"}, "netfilter: the agent does not read nftables"},
		"a host that uses the agent's bits": {
			receiver, "nft '" + markReader + "add rule inet lab acl meta priority != 0:0 accept; add rule inet lab acl drop comment routed'", nil, "acl_deny: routed",
		},
		"a bridge that uses the agent's bits": {
			sender, bridge + "; ip link add other up master br0 type veth peer name end; ip link set end up; bridge link set dev tap0 learning off; bridge fdb flush dev br0 dynamic; " +
				"nft '" + markReader + "table bridge t { chain c { type filter hook forward priority 0; udp dport 5000 drop comment bridged; }; }'", nil, "acl_deny: bridged",
		},
		"a tc filter that uses the agent's bits": {
			sender, "tc qdisc add dev lo clsact; tc filter add dev lo egress bpf bytecode '2,32 0 0 4294963220,22 0 0 0'; nft add rule inet lab acl drop", nil,
			"netfilter: the agent cannot read nftables while the host uses its --skb-mark-mask",
		},
		"the reverse path filter": {
			sender, "sysctl -w net.ipv4.conf.tap0.rp_filter=1; ip route add 10.0.0.1/32 dev eth0", nil, "reverse_path: kernel reason IP_RPFILTER",
		},
		"the reverse path filter of the underlay": {
			receiver, "sysctl -w net.ipv4.conf.eth0.rp_filter=1; ip route add 192.0.2.1/32 dev tap0", nil, "reverse_path: kernel reason IP_RPFILTER, for the tunnel packet",
		},
		"a source that is the host's": {sender, "ip address add 10.0.0.1/32 dev lo", nil, "invalid_source: kernel reason IP_LOCAL_SOURCE"},
		"the outer checksum": {
			receiver, inputChain + "udp dport 6081 @th,48,16 set 0x1234'", nil, "bad_tunnel_checksum: kernel reason UDP_CSUM, for the tunnel packet",
		},
		"the inner header's checksum": {
			sender, "nft 'add table netdev t; add chain netdev t c { type filter hook ingress device tap0 priority 0; }; add rule netdev t c ether type ip @ll,192,16 set 0'",
			nil, "bad_checksum: kernel reason IP_CSUM",
		},
		"another Ethernet address":      {sender, "ip link set tap0 address 02:00:00:00:00:77", nil, "other_mac_address: kernel reason OTHERHOST"},
		"a bridge without another port": {sender, bridge + "; bridge link set dev tap0 learning off; bridge fdb flush dev br0 dynamic", nil, "forwarding_database: kernel reason NO_TX_TARGET"},
		// The guests have one Ethernet address.
		"a stale entry of a bridge":        {sender, bridge, nil, "forwarding_database: the destination's entry has the port on which the frames arrived"},
		"a destination that is the host's": {receiver, "ip address add 10.0.0.2/32 dev lo", nil, "taken_by_host: kernel reason NO_SOCKET"},
		"a tunnel interface that is down":  {receiver, "ip link set geneve0 down", nil, "tunnel_error: no tunnel interface is up on UDP port 6081"},
		"a shaper":                         {receiver, "tc qdisc add dev tap0 root tbf rate 10mbit burst 200 limit 200", nil, "queue_full: tbf at 10 Mbit/s"},
		"a class of a shaper": {
			receiver, "tc qdisc add dev tap0 root handle 1: htb default 1; tc class add dev tap0 parent 1: classid 1:1 htb rate 2500kbit; tc qdisc add dev tap0 parent 1:1 pfifo limit 0",
			nil, "queue_full: htb at 2.5 Mbit/s",
		},
		"a queue without a shaper": {receiver, "tc qdisc add dev tap0 root pfifo limit 0", nil, "queue_full: "},
		"a tc filter": {
			sender, "tc qdisc add dev tap0 clsact; tc filter add dev tap0 ingress bpf da bytecode '1,6 0 0 2'", nil, "tc_filter: kernel reason TC_INGRESS",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireLinuxHost(t, "iptables-legacy", "nstat")
			hosts := startPair(t)
			tuple := flow.Tuple{Protocol: flow.UDP, Source: guestAddresses[sender], SourcePort: 4000, Destination: guestAddresses[receiver], DestinationPort: 5000}
			var socket net.PacketConn
			requireSuccess(t, hosts[sender].guest.Do(func() (err error) {
				socket, err = net.ListenPacket("udp4", ":4000")
				return err
			}))
			defer socket.Close()
			sentCount := 0
			send := func() {
				sentCount++
				_, err := socket.WriteTo(make([]byte, 300), net.UDPAddrFromAddrPort(netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort)))
				requireSuccess(t, err)
			}
			countReceived := func() int {
				count, err := readGuestCounter(hosts[receiver].guest, "UdpNoPorts")
				requireSuccess(t, err)
				return count
			}
			// An offloaded checksum is not verified.
			_, guestError := hosts[sender].guest.Run(nil, "ethtool", "--offload", "eth0", "tx", "off")
			requireSuccess(t, guestError)
			for _, host := range hosts {
				runShell(t, host, "ethtool --offload eth0 tx off rx off")
			}
			send()
			waitUntil(t, "the guest has received the datagram before the fault", func() bool { return countReceived() == 1 })
			runShell(t, hosts[sender], "ip neighbor change 192.0.2.2 dev eth0 nud permanent")
			runShell(t, hosts[test.hostIndex], test.fault)

			var collectors [2]*collector
			for index, host := range hosts {
				host.startAgent(t, test.agentFlags...)
				collectors[index] = connectCollector(t, host.Dial)
			}
			collectors[sender].openSampler(tuple.Selector(), markCount, 100)
			waitUntil(t, "all marks are used", func() bool {
				send()
				collectors[sender].fetch()
				return collectors[sender].countRecords(pb.EventKind_arrive) == markCount
			})
			faulty := collectors[test.hostIndex]
			faulty.fetch()
			if dropCount, receivedCount := faulty.countRecords(pb.EventKind_error), countReceived()-1; dropCount != markCount || receivedCount != 0 || faulty.gapCount > 0 {
				t.Errorf("the host has %d drops and %d gaps, and the guest has received %d datagrams, expected only %d drops", dropCount, faulty.gapCount, receivedCount, markCount)
			}
			for _, logged := range faulty.records {
				if actual := fmt.Sprint(logged.GetDrop().GetReason(), ": ", logged.GetDrop().GetDetail()+logged.GetDrop().GetRuleId()); logged.GetKind() == pb.EventKind_error && actual != test.expected {
					t.Fatalf("the drop is %q, expected %q", actual, test.expected)
				}
			}
			// The drop history has the unmarked datagrams too, without a rule or the frame's addresses.
			reason, _, _ := strings.Cut(strings.NewReplacer("acl_deny", "netfilter", "forwarding_database: the", "unknown:").Replace(test.expected), ":")
			faulty.waitForDrops(" "+reason, 1, func() int { return sentCount - 1 })
		})
	}
}

func (c *collector) countRecords(kind pb.EventKind) (count int) {
	for _, logged := range c.records {
		if logged.GetKind() == kind {
			count++
		}
	}
	return count
}
