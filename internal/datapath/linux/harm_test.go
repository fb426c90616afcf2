package linux_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (f *fixture) receiveOutput(t *testing.T) conformance.Output {
	t.Helper()
	select {
	case output := <-f.Outputs():
		return output
	case <-time.After(waitTimeout):
		t.Fatalf("no packet left the switch within %s", waitTimeout)
		return conformance.Output{}
	}
}

func TestProbeNeverReachesAGuest(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *fixture){
		"the agent has exited": func(t *testing.T, f *fixture) { requireSuccess(t, f.Agent.SendSignal(syscall.SIGTERM), f.Agent.Wait()) },
		"the agent was killed": func(_ *testing.T, f *fixture) { f.Agent.Kill() },
		"the sender is no peer": func(t *testing.T, f *fixture) {
			requireSuccess(t, f.Peers.RunIP("address add 192.0.2.8/24 dev underlay"))
			f.Sender = f.Listen(t, netip.MustParseAddr("192.0.2.8"), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			connectCollector(t, f.Dial)
			change(t, f)
			later := conformance.ToPort.BuildFrame(2)
			requireSuccess(t, f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil), conformance.ToPort.BuildFrame(1)),
				f.SendFromTunnel(mark.Mark{Tag: 1, HopIndex: 1}.Append(nil), later))
			const payloadOffset = packet.EthernetHeaderSize + 20 + 8
			if output := f.receiveOutput(t); !bytes.Equal(output.Frame[payloadOffset:], later[payloadOffset:]) {
				t.Errorf("the guest received %x first, expected the packet after the probe", output.Frame)
			}
		})
	}
}

// A tunnel adds 50 bytes to a packet, and the mark 20 more. A veth also takes the 4 bytes of a VLAN tag.
const largestSize = 1400 + 4 - 50

func TestMarkDoesNotTakeAPacketAboveTheUnderlaysMTU(t *testing.T) {
	t.Parallel()
	expectMarkOnlyWithRoom(t, startSwitch(t))
}

func TestFullSizePacketHasNoMarkIfThePeerAnswersNoEcho(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	_, err := f.Peers.Run(nil, "sysctl", "-w", "net.ipv4.icmp_echo_ignore_all=1")
	requireSuccess(t, err, f.host.RunIP("link set vm1 mtu "+strconv.Itoa(largestSize)))
	expectMarkOnlyWithRoom(t, f, "--min-underlay-mtu=1404")
}

// expectMarkOnlyWithRoom starts the agent of f on an underlay that exactly fits a packet of largestSize.
func expectMarkOnlyWithRoom(t *testing.T, f *fixture, flags ...string) {
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"))
	f.startAgent(t, flags...)
	connectCollector(t, f.Dial)
	packetID := mark.PacketID(0)
	forward := func(size int) conformance.Output {
		packetID++
		frame := buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: size, DontFragment: true, Sequence: uint64(packetID)})
		f.offerMark(t, uint64(packetID)+1)
		requireSuccess(t, f.SendFromPort(frame))
		return f.receiveOutput(t)
	}
	waitUntil(t, "the largest packet that has room for a mark leaves with it", func() bool { return forward(largestSize-20).Mark != nil })
	for _, size := range []int{largestSize - 19, largestSize} {
		if output := forward(size); output.Mark != nil {
			t.Errorf("a packet of %d bytes left with the mark %x, expected none", size, output.Mark)
		}
	}
}

func TestProbeFilterKeepsTheOperatorsFilters(t *testing.T) {
	const u32Filter = " u32 match u32 0 0 classid 1:1"
	for name, commands := range map[string][][]string{
		"bpf":          {{"qdisc add dev eth1 clsact"}, {"filter add dev eth1 ingress priority 8 bpf bytecode", "1,6 0 0 0"}},
		"u32":          {{"qdisc add dev eth1 clsact"}, {"filter add dev eth1 ingress priority 8" + u32Filter}},
		"shared block": {{"qdisc add dev eth1 ingress_block 1 clsact"}, {"filter add block 1 priority 100" + u32Filter}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			requireSuccess(t, f.host.Connect("eth1", f.Peers, "uplink1", 1500))
			for _, command := range commands {
				_, err := f.host.Run(nil, append(strings.Fields("tc "+command[0]), command[1:]...)...)
				requireSuccess(t, err)
			}
			listFilters := func() string {
				arguments := "tc filter show dev eth1 ingress"
				if name == "shared block" {
					arguments = "tc filter show block 1"
				}
				output, err := f.host.Run(nil, strings.Fields(arguments)...)
				requireSuccess(t, err)
				return output
			}
			expected := strings.TrimSpace(listFilters())
			f.startAgent(t, "--underlay-interface=eth1")
			connectCollector(t, f.Dial)
			requireSuccess(t, f.Restart())
			connectCollector(t, f.Dial)
			if actual := listFilters(); !strings.Contains(actual, expected) || strings.Count(actual, "hoptrace-probes") != 1 {
				t.Errorf("the filters are %q, expected %q and one named hoptrace-probes", actual, expected)
			}
		})
	}
}

func TestRuleOnTheAgentsMarkBitsDropsNoTracedPacket(t *testing.T) {
	t.Parallel()
	f, encodedMark := startSwitch(t), mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)
	requireSuccess(t, f.host.ApplyRules(fmt.Sprintf("add rule inet lab acl meta mark & %#x != 0 drop", ^uint32(linuxhost.NetworkMask))))
	if !f.deliversPacket(t, encodedMark) {
		t.Fatal("without the agent the marked packet was dropped")
	}
	f.startAgent(t)
	isDelivered := false
	conformance.Observe(t, f, 1, func() { isDelivered = f.deliversPacket(t, encodedMark) })
	if !isDelivered {
		t.Error("the marked packet was dropped, expected it to be delivered as without the agent")
	}
}

func TestMarkDropsNoPacketIfThePeerAnswersNoEcho(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"), f.Peers.SetParameter("ipv4/icmp_echo_ignore_all", "1"))
	if !f.forwardsLargestPacket(t) {
		t.Fatal("without the agent the largest packet was dropped")
	}
	f.startAgent(t)
	// The loop outlasts the agent's attempts to measure the path.
	isForwarded, deadline := true, time.Now().Add(waitTimeout)
	for tag := uint64(2); isForwarded && time.Now().Before(deadline); tag++ {
		time.Sleep(200 * time.Millisecond)
		f.offerMark(t, tag)
		isForwarded = f.forwardsLargestPacket(t)
	}
	if !isForwarded {
		t.Error("the largest packet was dropped, expected it to be forwarded as without the agent")
	}
}

func (f *fixture) forwardsLargestPacket(t *testing.T) bool {
	largest := buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: largestSize, DontFragment: true})
	requireSuccess(t, f.SendFromPort(largest), f.SendFromPort(conformance.ToTunnel.BuildFrame(1)))
	if len(f.receiveOutput(t).Frame) < largestSize {
		return false
	}
	f.receiveOutput(t)
	return true
}

// offerMark lets the trace with tag mark the next packet of conformance.ToTunnel.
func (f *fixture) offerMark(t *testing.T, tag uint64) {
	c := connectCollector(t, f.Dial)
	c.tag = tag
	c.subscribe()
	c.receiveUntil(func() bool { return c.status.GetTag() == tag && c.status.GetEpoch() != 0 })
	c.openSampler(conformance.ToTunnel.GetFlow().Selector(), 1, 1)
}

// startWithLargeFlow returns a switch that has measured its path, and sent a packet of largestSize with a mark. It also returns an unused tag.
func startWithLargeFlow(t *testing.T) (f *fixture, tag uint64) {
	f, tag = startFixture(t), 1
	waitUntil(t, "the largest packet leaves with a mark", func() bool {
		tag++
		f.offerMark(t, tag)
		requireSuccess(t, f.SendFromPort(buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: largestSize, DontFragment: true, Sequence: tag})))
		return f.receiveOutput(t).Mark != nil
	})
	return f, tag + 1
}

func TestMarkDropsNoPacketIfTheMTUFellBeforeTheTrace(t *testing.T) {
	t.Parallel()
	f, tag := startWithLargeFlow(t)
	// A watermark shows that the agent has read the kernel's report of the large packet.
	conformance.Observe(t, f, mark.Tag(tag), func() {})
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"))
	if f.offerMark(t, tag+1); !f.forwardsLargestPacket(t) {
		t.Error("the largest packet was dropped, expected it to be forwarded as without the agent")
	}
}

func TestMarkedPacketIsUnprovenIfTheMTUHasFallen(t *testing.T) {
	t.Parallel()
	f, tag := startWithLargeFlow(t)
	f.AllowLoss()
	observed := conformance.Observe(t, f, mark.Tag(tag), func() {
		_, err := f.Peers.Run(nil, "nft", "table ip link { chain mtu { type filter hook input priority 0; ip length > 1404 drop; }; }")
		largest := buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: largestSize, DontFragment: true})
		requireSuccess(t, err, f.SendFromTunnel(mark.Mark{Tag: mark.Tag(tag), HopIndex: 1}.Append(nil), largest))
	})
	// A check that was still running may have found the new MTU before the packet.
	if last := observed.Events[len(observed.Events)-1]; !last.GetMarkMissing() && (last.GetKind() != pb.EventKind_arrive || !observed.HasGap) {
		t.Errorf("the events are %v and HasGap is %t, expected a gap in place of the send", observed.Events, observed.HasGap)
	}
}

func TestFilterOnTheAgentsMarkBitsDropsNoTracedPacket(t *testing.T) {
	t.Parallel()
	f, encodedMark := startSwitch(t), mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)
	// The program matches if SKF_AD_MARK has one of the agent's bits. The link of vm3 is down.
	program := fmt.Sprintf("4,32 0 0 4294963220,69 0 1 %d,6 0 0 1,6 0 0 0", ^uint32(linuxhost.NetworkMask))
	requireSuccess(t, f.runTC("qdisc add dev vm2 clsact"))
	_, err := f.host.Run(nil, "sh", "-c", "tc filter add dev vm2 egress bpf bytecode '"+program+"' action mirred egress redirect dev vm3")
	if requireSuccess(t, err); !f.deliversPacket(t, encodedMark) {
		t.Fatal("without the agent the marked packet was dropped")
	}
	f.startAgent(t)
	f.expectFollowedDelivery(t, 1)
}

// expectFollowedDelivery requires that a marked packet is delivered, and has both its records.
func (f *fixture) expectFollowedDelivery(t *testing.T, tag mark.Tag) {
	t.Helper()
	isDelivered := false
	observed := conformance.Observe(t, f, tag, func() { isDelivered = f.deliversPacket(t, mark.Mark{Tag: tag, HopIndex: 1}.Append(nil)) })
	if !isDelivered || observed.HasGap || len(observed.Events) != 2 {
		t.Errorf("isDelivered is %t, HasGap is %t and the events are %v, expected an arrival and a delivery", isDelivered, observed.HasGap, observed.Events)
	}
}

func TestAgentAvoidsItsMarkBitsOnlyWhileARuleReadsThem(t *testing.T) {
	t.Parallel()
	f, tag := startFixture(t, "--refresh-interval=100ms"), mark.Tag(1)
	f.AllowLoss()
	connectCollector(t, f.Dial)
	const harmless = "meta mark & 0xff == 9 meta mark set meta mark | 8 ct mark set meta mark & 0xff"
	const unmatched = "meta mark 9 ct mark set meta mark"
	// The agent takes a table of this name for its own, so the rule shows whether it uses its bits.
	const detector = "table ip hoptrace { chain detect { type filter hook forward priority 0; meta mark & 0xffff0000 != 0 drop; }; }\n"
	for _, rule := range []string{
		"meta mark 0 drop", harmless, "ct mark set meta mark", unmatched, "meta mark . udp dport { 9 . 9 } drop", harmless, "meta mark & 0x10009 == 0 drop",
		unmatched, "meta mark set meta mark | 9 meta mark 9 drop", harmless, "meta mark != 9 ct mark set meta mark",
	} {
		requireSuccess(t, f.host.ApplyRules(detector+"add table inet other\nadd chain inet other rules\nflush chain inet other rules\nadd rule inet other rules "+rule))
		waitUntil(t, fmt.Sprintf("the agent avoids its bits only if the rule %q reads them", rule), func() bool {
			return f.deliversPacket(t, mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)) == (rule != harmless && rule != unmatched)
		})
		requireSuccess(t, f.host.ApplyRules("delete table ip hoptrace"))
		tag++
		f.expectFollowedDelivery(t, tag)
	}
	if expected := "in chain inet other rules reads bits of --skb-mark-mask"; !strings.Contains(f.ReadAgentLog(), expected) {
		t.Errorf("the agent's log lacks %q", expected)
	}
}

// The check Denial needs the rule, which nftables reports only for a packet with the agent's bits.
func TestLinuxConformsBesideARuleThatSavesTheMark(t *testing.T) {
	t.Parallel()
	for _, check := range conformance.ListChecks(conformance.Features{Marking: true, FlowCounters: true, Translation: true, Fragments: true, TunnelHeaders: true}) {
		if slices.Contains([]string{"Forwarding", "Marking", "SilentDrop", "FailedSend", "TranslatedFlowCounts", "FragmentFlowCounts"}, check.Name) {
			t.Run(check.Name, func(t *testing.T) {
				t.Parallel()
				f := startSwitch(t)
				requireSuccess(t, f.host.ApplyRules("add rule inet lab acl ct mark set meta mark\nadd rule inet lab acl meta mark & 0xffff0000 != 0 drop"))
				f.startAgent(t)
				check.Run(t, f)
			})
		}
	}
}

func (f *fixture) expectDiscardedProbe(t *testing.T, encodedMark []byte) {
	t.Helper()
	const payloadOffset = packet.EthernetHeaderSize + 20 + 8
	later := conformance.ToPort.BuildFrame(2)
	requireSuccess(t, f.SendProbeFromTunnel(encodedMark, conformance.ToPort.BuildFrame(1)), f.SendFromTunnel(nil, later))
	if output := f.receiveOutput(t); !bytes.Equal(output.Frame[payloadOffset:], later[payloadOffset:]) {
		t.Fatalf("the guest received %x first, expected the packet after the probe with the mark %x", output.Frame, encodedMark)
	}
}

func TestProbeWithACorruptMarkNeverReachesAGuest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	connectCollector(t, f.Dial)
	encoded := mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil)
	encoded[mark.Size-1] ^= 1
	f.expectDiscardedProbe(t, encoded)
	f.expectDiscardedProbe(t, nil)
}

func TestProbeNeverReachesAGuestBeforeTheFirstAgent(t *testing.T) {
	t.Parallel()
	startSwitch(t).expectDiscardedProbe(t, mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil))
}

func TestMarkedPacketMatchesTheSamePolicyOfXfrm(t *testing.T) {
	t.Parallel()
	f := startSwitch(t)
	// The fixture keeps the network in the low bits of skb->mark.
	f.runCommands(t, fmt.Sprintf("ip xfrm policy add dst 10.0.0.0/8 dir fwd priority 1 mark %d action allow", conformance.Network),
		"ip xfrm policy add dst 10.0.0.0/8 dir fwd priority 2 action block")
	if !f.deliversPacket(t, mark.Mark{Tag: 1, HopIndex: 1}.Append(nil)) {
		t.Fatal("without the agent the marked packet was dropped")
	}
	f.startAgent(t)
	f.expectFollowedDelivery(t, 1)
}
