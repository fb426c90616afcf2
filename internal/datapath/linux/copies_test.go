package linux_test

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (f *fixture) runCommands(t *testing.T, commands ...string) {
	t.Helper()
	for _, command := range commands {
		_, err := f.host.Run(nil, strings.Fields(command)...)
		requireSuccess(t, err)
	}
}

// observeFrames returns the records of frames, which arrive with one mark of tag.
func (f *fixture) observeFrames(t *testing.T, tag mark.Tag, frames ...[]byte) conformance.Observation {
	return conformance.Observe(t, f, tag, func() {
		for _, frame := range frames {
			requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: tag, HopIndex: 1}.Append(nil), frame))
		}
	})
}

func requireRecords(t *testing.T, observed conformance.Observation, expected string) {
	t.Helper()
	if actual := describeEvents(observed); actual != expected {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
}

func TestDropIsUnprovenIfACopyLeftByAnUnlistedInterface(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.host.Connect("unlisted", f.Peers, "guest4", 1500), f.host.ApplyRules("add rule netdev lab early dup to unlisted"))
	f.startAgent(t)
	requireRecords(t, f.observeFrames(t, 1, conformance.Denied.BuildFrame(0)), "gap")
}

// A bridge with a capture gives the host's stack such a copy of each frame that it forwards. So does a promiscuous interface
// whose frames a program forwards.
func TestFrameForAnotherEthernetAddressIsNoProvenDrop(t *testing.T) {
	t.Parallel()
	f, frame := startFixture(t), conformance.ToPort.BuildFrame(0)
	f.AllowLoss()
	frame[5] = 0x77
	requireSuccess(t, f.host.RunIP("link set geneve0 promisc on"))
	requireRecords(t, f.observeFrames(t, 1, frame), "gap")
}

func TestTunnelPacketForAnotherHostIsNoArrival(t *testing.T) {
	t.Parallel()
	f, otherAddress := startFixture(t, "--refresh-interval=1h"), netip.MustParseAddr("192.0.2.77")
	sendToOtherAddress := func(tag mark.Tag) conformance.Observation {
		return conformance.Observe(t, f, tag, func() {
			header := packet.Tunnel{Link: pb.Link_geneve, Network: conformance.Network, Mark: mark.Mark{Tag: tag, HopIndex: 1}.Append(nil)}.Append(nil)
			_, err := f.Sender.WriteToUDPAddrPort(append(header, conformance.ToPort.BuildFrame(0)...), netip.AddrPortFrom(otherAddress, packet.GenevePort))
			requireSuccess(t, err)
		})
	}
	requireSuccess(t, f.Peers.RunIP("neighbor add 192.0.2.77 lladdr 02:00:00:00:00:77 dev underlay"))
	if observed := sendToOtherAddress(1); len(observed.Events) > 0 || observed.HasGap {
		t.Errorf("a flooded packet has the records %v and HasGap is %t, expected neither", observed.Events, observed.HasGap)
	}
	// The host takes the address over, and no refresh follows.
	requireSuccess(t, f.host.RunIP("address add 192.0.2.77/24 dev eth0"), f.Peers.RunIP("neighbor delete 192.0.2.77 dev underlay"))
	_, err := f.Peers.Run(nil, "ping", "-c", "1", otherAddress.String())
	requireSuccess(t, err)
	requireRecords(t, sendToOtherAddress(2), "leave")
}

func TestSlotIsNotReusedWhileItsPacketIsInTheHost(t *testing.T) {
	t.Parallel()
	const slotCount = 255
	f := startFixture(t, "--skb-mark-mask=0xff000000")
	observed := conformance.Observe(t, f, 1, func() {
		// The first packet takes the shaper's burst.
		requireSuccess(t, f.SetPaused(true), f.SendFromTunnel(nil, conformance.ToTunnel.BuildFrame(0)),
			f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(1)))
		conformance.Observe(t, f, 2, func() {
			for packetID := range mark.PacketID(slotCount) {
				requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, PacketID: packetID, HopIndex: 1}.Append(nil), conformance.Denied.BuildFrame(0)))
			}
		})
		requireSuccess(t, f.SetPaused(false))
	})
	requireRecords(t, observed, "leave")
}

// startWithStackedPort replaces the port vm2 by an interface of linkType, whose packets leave by the interface "member".
func startWithStackedPort(t *testing.T, linkType string) *fixture {
	f := startSwitch(t)
	f.runCommands(t, "ip link set vm2 down", "ip link set vm2 name member", "ip link set member up", "ip address add 198.51.100.1/24 dev member",
		"ip neighbor add 198.51.100.2 lladdr 02:00:00:00:00:77 dev member", "ip link add vm2 address 02:00:00:00:00:22 arp off up type "+linkType)
	if linkType == "bridge" {
		f.runCommands(t, "ip link set member master vm2")
	}
	f.runCommands(t, "ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:01 dev vm2", "ip route add 10.0.0.0/8 table 7002 dev vm2", "ip rule add priority 1 lookup 7002")
	waitUntil(t, "the interfaces are running", func() bool {
		output, err := f.host.Run(nil, "ip", "link", "show", "vm2")
		memberOutput, memberError := f.host.Run(nil, "ip", "link", "show", "member")
		return errors.Join(err, memberError) == nil && (strings.Contains(output, "state UP") || linkType != "bridge") && strings.Contains(memberOutput, "state UP")
	})
	f.startAgent(t)
	return f
}

func TestTunnelPortSendsWhenItsCarrierDoes(t *testing.T) {
	for name, options := range map[string]string{"bound": "remote 198.51.100.2 dev member", "routed": "remote 198.51.100.2", "on the underlay": "remote " + switchtest.NextAddress.String()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWithStackedPort(t, "vxlan id 100 dstport 4789 "+options)
			// The port's tunnel ends at no guest.
			f.AllowLoss()
			observed := f.observeFrames(t, 1, conformance.ToPort.BuildFrame(0))
			if requireRecords(t, observed, "leave"); !t.Failed() && observed.Events[1].GetPeer() != conformance.DestinationPortName {
				t.Errorf("the leave is {%v}, expected the peer %s", observed.Events[1], conformance.DestinationPortName)
			}
		})
	}
}

func TestStackedPortHasACountUnlessAPacketIsDroppedBelowIt(t *testing.T) {
	for name, addFault := range map[string]func(*fixture) error{
		"no drop": nil,
		"an egress chain": func(f *fixture) error {
			return f.host.ApplyRules("table netdev t { chain c { type filter hook egress device member priority 0; meta length > 1000 drop; }; }")
		},
		"a qdisc": func(f *fixture) error {
			return f.runTC("qdisc add dev member root tbf rate 1gbit burst 1000 limit 10000")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, expected := startWithStackedPort(t, "bridge"), uint64(3)
			if addFault != nil {
				f.AllowLoss()
			}
			c, frame := connectCollector(t, f.Dial), conformance.ToPort.BuildFrame(0)
			requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), frame))
			if c.fetch(); addFault != nil {
				requireSuccess(t, addFault(f))
				expected = 0
			}
			requireSuccess(t, f.SendFromTunnel(nil, buildFrame(packet.Template{Flow: conformance.ToPort.GetFlow(), Size: 1200})),
				f.SendFromTunnel(mark.Mark{Tag: 1, PacketID: 1, HopIndex: 1}.Append(nil), frame))
			if c.fetch(); c.getLeaveCount(1) != expected {
				t.Errorf("the second leave has the count %d, expected %d", c.getLeaveCount(1), expected)
			}
		})
	}
}

func TestStackedPortSendsOnlyWhenTheInterfaceBelowItDoes(t *testing.T) {
	t.Parallel()
	f := startWithStackedPort(t, "bridge")
	f.AllowLoss()
	requireRecords(t, f.observeFrames(t, 1, conformance.ToPort.BuildFrame(0)), "leave")
	// The first packet takes the shaper's burst, and the second is freed with the qdisc.
	requireSuccess(t, f.runTC("qdisc add dev member root tbf rate 8bit burst 100 limit 10000"))
	observed := conformance.Observe(t, f, 2, func() {
		requireSuccess(t, f.SendFromTunnel(nil, conformance.ToPort.BuildFrame(0)), f.SendFromTunnel(mark.Mark{Tag: 2, HopIndex: 1}.Append(nil), conformance.ToPort.BuildFrame(1)))
		waitUntil(t, "the marked packet is queued", func() bool {
			output, err := f.host.Run(nil, "tc", "-s", "qdisc", "show", "dev", "member", "root")
			return err == nil && !strings.Contains(output, "backlog 0b")
		})
		requireSuccess(t, f.runTC("qdisc delete dev member root"))
	})
	if actual := describeEvents(observed); strings.Contains(actual, "leave") {
		t.Errorf("the records are %q, expected no leave", actual)
	}
}

// splitIPv6Frame returns two fragments of frame, which has no extension header.
func splitIPv6Frame(frame []byte) (fragments [][]byte) {
	const headerSize, firstSize, fragmentProtocol = packet.EthernetHeaderSize + 40, 1400, 44
	for index, part := range [][]byte{frame[headerSize:][:firstSize], frame[headerSize+firstSize:]} {
		header := slices.Clone(frame[:headerSize])
		extension := []byte{header[packet.EthernetHeaderSize+6], 0, 0, 0, 1, 2, 3, 4}
		binary.BigEndian.PutUint16(extension[2:], uint16(index*firstSize+1-index))
		binary.BigEndian.PutUint16(header[packet.EthernetHeaderSize+4:], uint16(len(extension)+len(part)))
		header[packet.EthernetHeaderSize+6] = fragmentProtocol
		fragments = append(fragments, slices.Concat(header, extension, part))
	}
	return fragments
}

func TestIPv6FragmentsKeepTheirMarkAcrossReassembly(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	f.runCommands(t, "sysctl -w net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1", "ip -6 route add fd00::/64 dev vm2",
		"nft add rule inet lab acl ct state new counter", "ip link set eth0 mtu 1600")
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1600"))
	f.startAgent(t)
	tuple := flow.Tuple{Protocol: flow.UDP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2}
	requireRecords(t, f.observeFrames(t, 1, splitIPv6Frame(buildFrame(packet.Template{Flow: tuple, Size: 2000}))...), "leave; leave")
}

func TestReloadedRulesetNamesNoOtherRule(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.AllowLoss()
	load := func(firstRule string) error {
		return f.host.ApplyRules("add table ip t; delete table ip t\ntable ip t { chain c { type filter hook forward priority 5; " + firstRule + " drop comment \"all\"; }; }")
	}
	requireSuccess(t, load(""))
	observed := conformance.Observe(t, f, 1, func() {
		requireSuccess(t, f.Agent.Pause(), f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), conformance.ToTunnel.BuildFrame(0)))
		_, err := f.Peers.Run(nil, "ping", "-c", "1", switchtest.SwitchAddress.String())
		requireSuccess(t, errors.Join(err, load(`tcp dport 22 accept comment "ssh";`)), f.Agent.SendSignal(syscall.SIGCONT))
	})
	if requireRecords(t, observed, "acl_deny ip t c"); !t.Failed() && !observed.Events[1].GetDrop().GetIsRuleUnknown() {
		t.Errorf("the drop is {%v}, expected is_rule_unknown", observed.Events[1].GetDrop())
	}
	requireRecords(t, f.observeFrames(t, 2, conformance.ToTunnel.BuildFrame(0)), "acl_deny all ip t c drop")
}

func TestEachDroppedFragmentHasItsRule(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	f.runCommands(t, "sysctl -w net.ipv6.conf.all.disable_ipv6=0 net.ipv6.conf.all.forwarding=1", "ip -6 route add fd00::/64 dev vm2",
		`nft add rule inet lab acl ip6 daddr fd00::2 drop comment "host"`, "ip link set eth0 mtu 1600")
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1600"))
	f.startAgent(t)
	tuple := flow.Tuple{Protocol: flow.UDP, Source: netip.MustParseAddr("fd00::1"), Destination: netip.MustParseAddr("fd00::2"), SourcePort: 1, DestinationPort: 2}
	const denial = "acl_deny host inet lab acl ip6 daddr fd00::2 drop"
	requireRecords(t, f.observeFrames(t, 1, splitIPv6Frame(buildFrame(packet.Template{Flow: tuple, Size: 2000}))...), denial+"; "+denial)
}

func TestDropBesideAMirroredCopyIsRecorded(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.host.ApplyRules("add rule netdev lab early dup to vm2"))
	f.startAgent(t)
	if actual := describeEvents(f.observeFrames(t, 1, conformance.Denied.BuildFrame(0))); !strings.HasPrefix(actual, "leave; acl_deny "+conformance.DenyRuleID) {
		t.Errorf("the records are %q, expected a leave and the denial", actual)
	}
}

func TestDropHasThePortOfItsCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.AllowLoss()
	requireSuccess(t, f.host.ApplyRules("table ip t { chain c { type filter hook postrouting priority 5; oifname vm2 drop; }; }"))
	observed := f.observeFrames(t, 1, conformance.ToPort.BuildFrame(0))
	if len(observed.Events) != 2 || observed.Events[1].GetPeer() != conformance.DestinationPortName {
		t.Errorf("the records are %v, expected an arrival and an error with the peer %s", observed.Events, conformance.DestinationPortName)
	}
}

func TestQueuedCopyKeepsItsSlot(t *testing.T) {
	for name, commands := range map[string][]string{
		"a bridge passes it on": nil,
		// The bridge floods to the port that it got last first.
		"a rule drops another copy": {"ip link set other master br2", "ip link set vm2 nomaster", "ip link set vm2 master br2",
			"nft add table bridge t ; add chain bridge t c { type filter hook output priority 0 ; } ; add rule bridge t c oifname other drop"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const slotCount = 255
			f := startSwitch(t)
			f.runCommands(t, "ip link add br2 arp off up type bridge", "ip link set vm2 master br2", "ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:01 dev br2",
				"ip route replace 10.0.0.0/8 table 7002 dev br2")
			requireSuccess(t, f.host.Connect("other", f.Peers, "guest5", 1500))
			f.runCommands(t, commands...)
			f.startAgent(t, "--skb-mark-mask=0xff000000")
			waitUntil(t, "the bridge forwards", func() bool {
				output, err := f.host.Run(nil, "bridge", "link", "show")
				return err == nil && !strings.Contains(output, "state disabled")
			})
			frame := conformance.ToPort.BuildFrame(0)
			observed := conformance.Observe(t, f, 1, func() {
				// The first packet takes the shaper's burst.
				requireSuccess(t, f.runTC("qdisc add dev vm2 root tbf rate 8bit burst 100 limit 10000"), f.SendFromTunnel(nil, frame),
					f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), frame))
				time.Sleep(4 * hooks.CopyTimeout)
				conformance.Observe(t, f, 2, func() {
					for packetID := range mark.PacketID(slotCount) {
						requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 2, PacketID: packetID, HopIndex: 1}.Append(nil), conformance.Denied.BuildFrame(0)))
					}
				})
				requireSuccess(t, f.runTC("qdisc change dev vm2 root tbf rate 10gbit burst 1000000 limit 1000000"), f.SendFromTunnel(nil, frame))
			})
			if actual := describeEvents(observed); !strings.Contains(actual, "leave") || observed.HasGap {
				t.Errorf("the records are %q, expected a leave and no gap", actual)
			}
		})
	}
}

func TestUnderlayWhoseDriverSendsOnAnotherInterfaceHasItsSends(t *testing.T) {
	t.Parallel()
	f := startSwitch(t, "link set eth0 down", "link set eth0 name lower", "link set lower arp off up", "link add eth0 link lower up type macvlan")
	f.startAgent(t)
	requireRecords(t, f.observeFrames(t, 1, conformance.ToTunnel.BuildFrame(0)), "leave")
}
