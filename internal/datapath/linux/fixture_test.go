package linux_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/datapath/linux"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

func TestMain(m *testing.M) { switchtest.RunMain(m, linux.NewCommand()) }

var requireSuccess = switchtest.RequireSuccess

// fixture is a Linux host with the routes of package conformance.
type fixture struct {
	*switchtest.Rig
	host           *linuxhost.Host
	agentArguments []string
	// guestSocket sends frames from the guest of conformance.SourcePortName.
	guestSocket int
}

func requireLinuxHost(t testing.TB, programs ...string) {
	if err := linuxhost.CheckRequirements(programs...); err != nil {
		t.Skipf("cannot run the Linux agent: %v", err)
	}
}

// startSwitch starts the fixture without its agent. linkCommands are those of ip that change its interfaces first.
func startSwitch(t testing.TB, linkCommands ...string) (f *fixture) {
	requireLinuxHost(t, "ping", "setpriv", "sysctl")
	f = &fixture{Rig: switchtest.NewRig(t)}
	// These are the capabilities of the systemd unit.
	f.Capabilities = []string{"bpf", "perfmon", "net_admin", "net_raw"}
	namespace := f.SwitchNamespace
	requireSuccess(t, namespace.Connect("vm1", f.Peers, "guest1", 1500), namespace.RunIP(append(linkCommands, "address add 192.0.2.2/24 dev eth0")...))
	var err error
	f.host, err = linuxhost.Start(namespace, f.Directory)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, f.host.Close()) })
	const network = conformance.Network
	requireSuccess(t, f.host.AddNetwork(network), f.host.AddTunnelRoute(network, netip.MustParsePrefix("10.0.0.0/8"), switchtest.NextAddress),
		f.host.AddPort("vm1", conformance.SourcePortName, network), f.host.AddPort("vm2", conformance.DestinationPortName, network), f.host.AddPort("vm3", "vm-3/eth0", network))
	// The peer of FailedSend is on the link and answers no ARP request.
	for route, target := range map[conformance.Route]string{
		conformance.ToPort: "dev vm2", conformance.FailedDelivery: "dev vm3", conformance.FailedSend: "encap ip id 7 dst 192.0.2.99 dev " + linuxhost.TunnelInterface,
	} {
		requireSuccess(t, namespace.RunIP(fmt.Sprintf("rule add ipproto udp dport %d lookup %[1]d", route), fmt.Sprintf("route add 10.0.0.0/8 table %d %s", route, target)))
	}
	requireSuccess(t, f.host.ApplyRules(fmt.Sprintf(`add rule inet lab acl udp dport %d counter drop comment "%s"
		add table netdev lab
		add chain netdev lab early { type filter hook ingress device %s priority 0; }
		add rule netdev lab early udp dport %d %s`, conformance.Denied, conformance.DenyRuleID, linuxhost.TunnelInterface, conformance.SilentDrop, linuxhost.SilentDropAction)))
	requireSuccess(t, f.host.ApplyRules(fmt.Sprintf("add rule inet lab acl udp dport %[1]d udp dport set %[2]d\nadd rule inet lab acl udp sport %[2]d udp sport set %[1]d",
		conformance.Translated, conformance.TranslatedPort)))
	// No packet of a check may wait for an ARP reply, because only a few can.
	for _, address := range switchtest.PeerAddresses {
		_, err = namespace.Run(nil, "ping", "-c", "1", address.String())
		requireSuccess(t, err)
	}
	requireSuccess(t, f.Peers.Do(func() error {
		guest, err := net.InterfaceByName("guest1")
		if err != nil {
			return err
		}
		if f.guestSocket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		t.Cleanup(func() { _ = unix.Close(f.guestSocket) })
		return unix.Bind(f.guestSocket, &unix.SockaddrLinklayer{Ifindex: guest.Index})
	}))
	f.CompareCountsAtEnd(t)
	return f
}

func startFixture(t testing.TB, agentFlags ...string) *fixture {
	f := startSwitch(t)
	f.startAgent(t, agentFlags...)
	return f
}

func (f *fixture) startAgent(t testing.TB, flags ...string) {
	arguments, err := f.host.BuildAgentArguments(switchtest.SwitchID, f.CertificateDirectory, switchtest.AgentAddress, switchtest.PeerAddresses)
	f.agentArguments = slices.Concat(arguments, flags)
	requireSuccess(t, err, f.StartAgent(f.agentArguments...))
}

func (f *fixture) SendFromPort(frame []byte) error {
	f.CountSent(frame)
	_, err := unix.Write(f.guestSocket, frame)
	return err
}

func (f *fixture) runTC(command string) error {
	_, err := f.host.Run(nil, append([]string{"tc"}, strings.Fields(command)...)...)
	return err
}

// SetPaused holds packets in a shaper that sends one in two minutes. After a change, only another packet wakes it.
func (f *fixture) SetPaused(isPaused bool) error {
	if isPaused {
		// This datagram spends the shaper's initial burst.
		return errors.Join(f.runTC("qdisc add dev eth0 root tbf rate 8bit burst 150 limit 1000000"), f.host.Do(func() error {
			const discardPort, payloadSize = 9, 100
			socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(switchtest.NextAddress, discardPort)))
			if err != nil {
				return err
			}
			_, err = socket.Write(make([]byte, payloadSize))
			return errors.Join(err, socket.Close())
		}))
	}
	err := f.runTC("qdisc change dev eth0 root tbf rate 10gbit burst 1000000 limit 1000000")
	_, pingError := f.host.Run(nil, "ping", "-c", "1", switchtest.NextAddress.String())
	return errors.Join(err, pingError)
}

func (f *fixture) PauseAgent(duration time.Duration) error {
	err := f.Agent.Pause()
	time.Sleep(duration)
	return errors.Join(err, f.Agent.SendSignal(unix.SIGCONT))
}

func (f *fixture) Restart() error {
	f.Agent.Kill()
	return f.StartAgent(f.agentArguments...)
}

// SetLosingLogs erases the agent's bits of skb->mark, so that no hook after the arrival recognizes a packet.
func (f *fixture) SetLosingLogs(isLosing bool) error {
	if isLosing {
		return f.host.ApplyRules(fmt.Sprintf("add rule inet lab zone meta mark set meta mark & %#x", linuxhost.NetworkMask))
	}
	return f.host.ApplyRules("flush chain inet lab zone")
}

func TestLinuxConforms(t *testing.T) {
	for _, armAhead := range []string{"--arm-ahead=true", "--arm-ahead=false"} {
		t.Run(armAhead, func(t *testing.T) {
			t.Parallel()
			features := conformance.Features{
				Marking: true, AnyProtocol: true, AgentPause: true, FlowCounters: true, Translation: true, Fragments: true, LossyLogs: true, TunnelHeaders: true, Fingerprints: true, CompactMarks: true, DropHistory: true,
			}
			conformance.Run(t, features, func(t *testing.T) conformance.Switch { return startFixture(t, armAhead) })
		})
	}
}
