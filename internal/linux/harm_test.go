package linux_test

import (
	"bytes"
	"net/netip"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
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
	expectMarkOnlyWithRoom(t, f)
}

// expectMarkOnlyWithRoom starts the agent of f on an underlay that exactly fits a packet of largestSize.
func expectMarkOnlyWithRoom(t *testing.T, f *fixture) {
	requireSuccess(t, f.Peers.RunIP("link set underlay mtu 1400"))
	f.startAgent(t)
	connectCollector(t, f.Dial)
	packetID := mark.PacketID(0)
	forward := func(size int) conformance.Output {
		packetID++
		frame := buildFrame(packet.Template{Flow: conformance.ToTunnel.GetFlow(), Size: size, DontFragment: true})
		c := connectCollector(t, f.Dial)
		c.tag = uint64(packetID) + 1
		c.subscribe()
		c.receiveUntil(func() bool { return c.status.GetTag() == c.tag && c.status.GetEpoch() != 0 })
		c.openSampler(conformance.ToTunnel.GetFlow().Selector(), 1, 1)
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

func TestProbeWithACorruptMarkNeverReachesAGuest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	connectCollector(t, f.Dial)
	encoded, later := mark.Mark{Tag: 1, HopIndex: 1, Probe: true}.Append(nil), conformance.ToPort.BuildFrame(2)
	encoded[mark.Size-1] ^= 1
	requireSuccess(t, f.SendFromTunnel(encoded, conformance.ToPort.BuildFrame(1)), f.SendFromTunnel(nil, later))
	output := f.receiveOutput(t)
	expectedfailure.Run(t, "a probe whose mark a link has stripped or corrupted reaches the guest", func(t testing.TB) {
		const payloadOffset = packet.EthernetHeaderSize + 20 + 8
		if !bytes.Equal(output.Frame[payloadOffset:], later[payloadOffset:]) {
			t.Errorf("the guest received %x first, expected the packet after the probe", output.Frame)
		}
	})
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
