package linux_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeEvents returns each record after the first arrival, and "gap" if there is one.
func describeEvents(observed conformance.Observation) string {
	var texts []string
	for _, event := range observed.Events {
		switch drop := event.GetDrop(); {
		case event.GetKind() == pb.EventKind_error:
			queue := strings.TrimPrefix(drop.GetQueue().String(), "queue_unspecified")
			texts = append(texts, strings.Join(strings.Fields(fmt.Sprintln(drop.GetReason(), queue, drop.GetRuleId(), drop.GetRuleGroup(), drop.GetRuleText())), " "))
		case event.GetMarkMissing():
			texts = append(texts, "leave without the mark")
		case event.GetKind() == pb.EventKind_leave:
			texts = append(texts, "leave")
		}
	}
	if observed.HasGap {
		texts = append(texts, "gap")
	}
	return strings.Join(texts, "; ")
}

func buildFrame(template packet.Template) []byte {
	frame := packet.Build(nil, &template)
	var parsed packet.Frame
	if err := parsed.Parse(frame); err != nil {
		panic(err)
	}
	return parsed.Bytes
}

func TestFateOfAMarkedPacket(t *testing.T) {
	toTunnel, toPort := conformance.ToTunnel.GetFlow(), conformance.ToPort.GetFlow()
	ipv6 := flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2}
	unrouted := toTunnel
	unrouted.Destination = netip.MustParseAddr("198.51.100.1")
	loopback := toTunnel
	loopback.Destination = netip.MustParseAddr("127.0.0.9")
	// A tunnel adds 50 bytes to a packet, and the mark 20 more.
	const largestMarkedSize = 1200 - 50 - 20
	const lowerMTU = "ip route add 192.0.2.3 dev eth0 mtu 1200"
	for name, test := range map[string]struct {
		commands []string
		template packet.Template
		hopIndex uint8
		expected string
	}{
		"IPv6": {[]string{
			"sysctl -w net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1", "ip -6 rule add fwmark 7/0xffff lookup 7",
			"ip -6 route add fd00::/64 table 7 encap ip id 7 dst 192.0.2.3 dev geneve0",
		}, packet.Template{Flow: ipv6}, 1, "leave"},
		"the mark fits exactly": {[]string{lowerMTU}, packet.Template{Flow: toTunnel, Size: largestMarkedSize, DontFragment: true}, 1, "leave"},
		"the mark does not fit": {[]string{lowerMTU}, packet.Template{Flow: toTunnel, Size: largestMarkedSize + 1, DontFragment: true}, 1, "leave without the mark"},
		"the last hop index":    {nil, packet.Template{Flow: toTunnel}, mark.MaxHopIndex, "leave without the mark"},
		"a destination that is no peer": {
			[]string{"ip route replace 10.0.0.0/8 table 7 encap ip id 7 dst 192.0.2.4 dev geneve0", "ip neighbor add 192.0.2.4 lladdr 02:00:00:00:00:09 dev eth0"},
			packet.Template{Flow: toTunnel}, 1, "leave without the mark",
		},
		"fragmented by the hop": {[]string{"ip link set vm2 mtu 600"}, packet.Template{Flow: toPort, Size: 1000}, 1, "leave; leave"},
		"too large":             {[]string{"ip link set vm2 mtu 600"}, packet.Template{Flow: toPort, Size: 1000, DontFragment: true}, 1, "mtu_exceeded"},
		"no route":              {nil, packet.Template{Flow: unrouted}, 1, "no_route"},
		"unreachable route":     {[]string{"ip route add unreachable 198.51.100.0/24"}, packet.Template{Flow: unrouted}, 1, "no_route"},
		"blackhole route":       {[]string{"ip route add blackhole 198.51.100.0/24"}, packet.Template{Flow: unrouted}, 1, "blackhole_route"},
		"no IPv6 neighbor": {[]string{
			"sysctl -w net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1", "ip link set vm2 arp on",
			"ip address add fe80::9/64 dev vm2 nodad", "ip -6 route add fd00::/64 dev vm2",
		}, packet.Template{Flow: ipv6}, 1, "no_neighbor"},
		"above the MTU of a bridge port": {[]string{
			"ip link add br0 up type bridge", "ip link set geneve0 master br0", "ip link set vm2 master br0 mtu 600 address 02:00:00:00:00:22",
			"ip link set geneve0 address 02:00:00:00:00:23", "ip link set br0 address 02:00:00:00:00:24",
		}, packet.Template{Flow: toPort, Size: 1000, DontFragment: true}, 1, "mtu_exceeded"},
		"a bridge port that does not forward": {[]string{
			"ip link add br0 up type bridge", "ip link set geneve0 master br0", "ip link set geneve0 address 02:00:00:00:00:23", "ip link set br0 address 02:00:00:00:00:24",
			"bridge link set dev geneve0 state 2",
		}, packet.Template{Flow: toPort}, 1, "port_not_forwarding"},
		"an xfrm policy":         {[]string{"ip xfrm policy add dst 10.0.0.0/8 dir fwd action block"}, packet.Template{Flow: toPort}, 1, "ipsec_policy"},
		"a loopback destination": {nil, packet.Template{Flow: loopback}, 1, "unknown"},
		"expired":                {nil, packet.Template{Flow: toTunnel, TTL: 1}, 1, "ttl_expired"},
		"full uplink":            {[]string{"tc qdisc add dev eth0 root pfifo limit 0"}, packet.Template{Flow: toTunnel}, 1, "queue_full transmit"},
		"full port":              {[]string{"tc qdisc add dev vm2 root pfifo limit 0"}, packet.Template{Flow: toPort}, 1, "queue_full vm_nic"},
		"rule without a comment": {
			[]string{"nft add table ip t; add chain ip t c { type filter hook forward priority 5; }; add rule ip t c udp dport 7001 counter drop"},
			packet.Template{Flow: toTunnel}, 1, "acl_deny 2 ip t c udp dport 7001 counter drop",
		},
		"policy": {[]string{"nft add table ip t; add chain ip t c { type filter hook forward priority 5; policy drop; }"}, packet.Template{Flow: toTunnel}, 1, "acl_deny ip t c"},
		"rule for the tunnel packet": {
			[]string{"nft add table ip t; add chain ip t c { type filter hook output priority 5; }; add rule ip t c udp dport 6081 drop"},
			packet.Template{Flow: toTunnel}, 1, "acl_deny 2 ip t c udp dport 6081 drop",
		},
		// The reply has the packet's skb->mark, and leaves through a tunnel.
		"rejected": {
			[]string{"sysctl -w net.ipv4.fwmark_reflect=1", `nft add rule inet lab acl udp dport 7001 reject comment "refused"`},
			packet.Template{Flow: toTunnel, Sequence: 9}, 1, "acl_deny refused inet lab acl udp dport 7001 reject",
		},
		"port down": {nil, packet.Template{Flow: conformance.FailedDelivery.GetFlow()}, 1, "port_down"},
		"a copy is dropped": {
			[]string{"nft add table netdev t; add chain netdev t c { type filter hook ingress device geneve0 priority 0; }; add rule netdev t c dup to vm3"},
			packet.Template{Flow: toTunnel}, 1, "leave; port_down",
		},
		"taken by the host": {[]string{"ip address add 10.0.0.2/32 dev lo"}, packet.Template{Flow: toTunnel}, 1, "taken_by_host"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			var queueCommands []string
			for _, command := range test.commands {
				if arguments, isQueue := strings.CutPrefix(command, "tc "); isQueue {
					queueCommands = append(queueCommands, arguments)
					continue
				}
				_, err := f.host.Run(nil, strings.Fields(command)...)
				requireSuccess(t, err)
			}
			if f.startAgent(t); !strings.HasPrefix(test.expected, "leave") || name == "a destination that is no peer" {
				f.AllowLoss()
			}
			observed := conformance.Observe(t, f, 1, func() {
				// A full uplink drops ARP replies too, so within 8 s the sender could no longer reach the switch.
				for _, arguments := range queueCommands {
					requireSuccess(t, f.runTC(arguments))
				}
				requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: test.hopIndex}.Append(nil), buildFrame(test.template)))
				if name == "no IPv6 neighbor" {
					// The resolution's timer would do the same after 3 s, but a kernel may skip the tracepoint in an interrupt.
					waitUntil(t, "the resolution has failed", func() bool { return f.host.RunIP("neighbor change fd00::2 dev vm2 nud failed") == nil })
				}
			})
			if actual := describeEvents(observed); actual != test.expected {
				t.Errorf("the records are %q, expected %q", actual, test.expected)
			}
		})
	}
}

// requireForwarded sends packets with marks, and requires that the next peer gets each payload.
func (f *fixture) requireForwarded(t *testing.T, packetCount int) {
	t.Helper()
	for number := range packetCount {
		frame := conformance.ToTunnel.BuildFrame(number)
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, PacketID: mark.PacketID(number), HopIndex: 1}.Append(nil), frame))
		select {
		case output := <-f.Outputs():
			const payloadOffset = packet.EthernetHeaderSize + 20 + 8
			if !bytes.Equal(output.Frame[payloadOffset:], frame[payloadOffset:]) {
				t.Fatalf("packet %d left as %x", number, output.Frame)
			}
		case <-time.After(waitTimeout):
			t.Fatalf("packet %d was not forwarded", number)
		}
	}
}

func TestFullRingBufferIsAGapAndLosesNoPacket(t *testing.T) {
	t.Parallel()
	const packetCount = 1000
	f := startFixture(t, "--ring-kib=64")
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.Agent.Pause())
		f.requireForwarded(t, packetCount)
		requireSuccess(t, f.Agent.SendSignal(syscall.SIGCONT))
	})
	if !observed.HasGap || len(observed.Events) == 0 || len(observed.Events) >= 2*packetCount {
		t.Errorf("there are %d records and HasGap is %t, expected some of the %d records and a gap", len(observed.Events), observed.HasGap, 2*packetCount)
	}
}

func TestRulesAreNamedAfterTheRulesetIsReloaded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--refresh-interval=100ms")
	f.AllowLoss()
	connectCollector(t, f.Dial)
	requireSuccess(t, f.host.ApplyRules(`flush ruleset
		table ip reloaded { chain acl { type filter hook forward priority 0; drop comment "all"; }; }`))
	waitUntil(t, "the agent has restored its tables", func() bool {
		tables, err := f.host.Run(nil, "nft", "list", "tables")
		return err == nil && strings.Contains(tables, "hoptrace")
	})
	observed := conformance.Observe(t, f, 2, func() {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)))
	})
	if actual, expected := describeEvents(observed), "acl_deny all ip reloaded acl drop"; actual != expected {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
}

func TestForwardingOutlivesTheAgent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	conformance.Observe(t, f, 1, func() { f.requireForwarded(t, 3) })
	f.Agent.Kill()
	f.requireForwarded(t, 3)
	requireSuccess(t, f.Restart())
	conformance.Observe(t, f, 1, func() { f.requireForwarded(t, 3) })
	requireSuccess(t, f.Agent.SendSignal(syscall.SIGTERM), f.Agent.Wait())
	f.requireForwarded(t, 3)
	if tables, err := f.host.Run(nil, "nft", "list", "tables"); err != nil || strings.Contains(tables, "hoptrace") {
		t.Errorf("after the agent's exit the tables are %q (error %v)", tables, err)
	}
}

func TestMarkFromAnAddressThatIsNoPeerIsNotPassedOn(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requireSuccess(t, f.Peers.RunIP("address add 192.0.2.8/24 dev underlay"))
	f.Sender = f.Listen(t, netip.MustParseAddr("192.0.2.8"), 0)
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		if output := <-f.Outputs(); output.Mark != nil {
			t.Errorf("the packet left for %s with the mark %x", switchtest.NextAddress, output.Mark)
		}
	})
	if !observed.HasGap || slices.ContainsFunc(observed.Events, func(event *pb.Event) bool { return event.GetPeer() != "192.0.2.8" }) {
		t.Errorf("the records are %v and HasGap is %t, expected a gap and at most the arrival", observed.Events, observed.HasGap)
	}
}

func TestDenialIsAGapIfItsVerdictWasLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// Each rule that matches sends a message.
	requireSuccess(t, f.host.ApplyRules(strings.Repeat("insert rule inet lab acl counter\n", 200)))
	observed := conformance.Observe(t, f, 2, func() {
		requireSuccess(t, f.Agent.Pause())
		f.requireForwarded(t, 500)
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, HopIndex: 1}.Append(nil), conformance.Denied.BuildFrame(0)))
		f.requireForwarded(t, 1)
		requireSuccess(t, f.Agent.SendSignal(syscall.SIGCONT))
	})
	requireRecords(t, observed, "gap")
	requireRecords(t, f.observeFrames(t, 3, conformance.SilentDrop.BuildFrame(0)), "")
}

func TestVerdictsAreReadWhileARoundIsBlocked(t *testing.T) {
	program, err := exec.LookPath("nft")
	f, directory := startSwitch(t), t.TempDir()
	startPath, endPath := filepath.Join(directory, "start"), filepath.Join(directory, "end")
	// The agent lists a chain for the text of a denial.
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = --handle ]; then touch %s; until [ -e %s ]; do sleep 0.1; done; fi\nexec %s \"$@\"\n", startPath, endPath, program)
	requireSuccess(t, err, os.WriteFile(filepath.Join(directory, "nft"), []byte(script), 0o700), f.host.ApplyRules(strings.Repeat("insert rule inet lab acl counter\n", 200)))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	f.startAgent(t)
	observed := conformance.Observe(t, f, 2, func() {
		requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, HopIndex: 1}.Append(nil), conformance.Denied.BuildFrame(0)))
		waitUntil(t, "the agent runs nft", func() bool { _, err := os.Stat(startPath); return err == nil })
		defer func() { requireSuccess(t, os.WriteFile(endPath, nil, 0o600)) }()
		// The messages of one batch fit the socket, and those of all do not.
		for range 25 {
			f.requireForwarded(t, 20)
			waitUntil(t, "no netlink socket holds 8 MB", func() bool {
				output, err := f.host.Run(nil, "awk", "NR > 1 && $5 > 8000000", "/proc/net/netlink")
				return err == nil && output == ""
			})
		}
	})
	if actual := describeEvents(observed); !strings.HasPrefix(actual, "acl_deny "+conformance.DenyRuleID) {
		t.Errorf("the records are %q, expected the denial with its rule", actual)
	}
}
