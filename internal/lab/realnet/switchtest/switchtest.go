// Package switchtest surrounds a switch in a network namespace with the peers, the guests and the collector of package
// conformance. It serves the tests of the agents that run beside a switch.
package switchtest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/net/ipv4"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/internal/lab/grantsigner"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The identity of the agent, and its address in the switch's namespace.
const (
	SwitchID     = "switch-1"
	AgentAddress = "127.0.0.1:7444"
)

// The addresses of the underlay, a /24.
var (
	SwitchAddress   = netip.MustParseAddr("192.0.2.2")
	PreviousAddress = netip.MustParseAddr("192.0.2.1")
	NextAddress     = netip.MustParseAddr("192.0.2.3")
	PeerAddresses   = map[string]netip.Addr{conformance.PreviousSwitchID: PreviousAddress, conformance.NextSwitchID: NextAddress}
	// PeerHardwareAddress is that of both peers.
	PeerHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 9}
)

// RunMain runs the tests. If the test binary is started with the argument "agent", it acts as "hoptrace agent" with
// the subcommand command.
func RunMain(m *testing.M, command *cobra.Command) {
	if len(os.Args) < 2 || os.Args[1] != "agent" {
		warningCount, exitCode := readKernelWarningCount(), slowtest.RunPackage(m)
		if readKernelWarningCount() != warningCount {
			fmt.Println("FAIL: the kernel has logged a warning during the tests; see dmesg")
			exitCode = 1
		}
		os.Exit(exitCode)
	}
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(command)
	root.SetArgs(os.Args[2:])
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	cobra.CheckErr(err)
}

// readKernelWarningCount returns "" if the kernel does not count its warnings.
func readKernelWarningCount() string {
	count, _ := os.ReadFile("/sys/kernel/warn_count")
	return string(count)
}

// RequireSuccess ends the test unless all errs are nil.
func RequireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// CreateNamespace returns a namespace that ends with the test.
func CreateNamespace(t testing.TB) *netns.Namespace {
	namespace, err := netns.New()
	RequireSuccess(t, err)
	t.Cleanup(namespace.Close)
	return namespace
}

// Collector has the keys of a collector, and of the controller that signs its grants.
type Collector struct {
	tlsConfig  *tls.Config
	controller *pki.Credentials
}

// Connect performs the handshake on a connection to the agent.
func (c *Collector) Connect(connection net.Conn) (net.Conn, error) {
	client := tls.Client(connection, c.tlsConfig)
	return grantsigner.Connection{Conn: client, SwitchID: SwitchID, Controller: c.controller}, client.Handshake()
}

// IssueCertificates writes the agent's certificate to directory, and returns a collector for it.
func IssueCertificates(t testing.TB, directory string) *Collector {
	authority, err := pki.NewAuthority(0)
	RequireSuccess(t, err)
	agentCredentials, agentError := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: SwitchID}})
	collectorCredentials, collectorError := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleCollector, Name: "collector"}})
	controller, controllerError := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleController, Name: "controller"}})
	RequireSuccess(t, agentError, collectorError, controllerError)
	RequireSuccess(t, agentCredentials.WriteDirectory(directory))
	return &Collector{collectorCredentials.AgentClientConfig(SwitchID), controller}
}

// Rig is the namespace of a switch, and another with its peers and guests. The switch has the interfaces eth0 to the
// underlay, vm2 to the guest of conformance.ToPort, and vm3 to a guest whose link is down.
type Rig struct {
	SwitchNamespace, Peers *netns.Namespace
	// Directory holds the agent's log and CertificateDirectory. Its path is short enough for a socket.
	Directory, CertificateDirectory string
	Agent                           *netns.Process
	// Capabilities, unless it is empty, are the only ones of the agent, as setpriv(1) names them.
	Capabilities []string
	// Sender sends from PreviousAddress.
	Sender *net.UDPConn

	collector        *Collector
	outputs          chan conformance.Output
	toPort, toTunnel routeCounts
	isLossAllowed    atomic.Bool
}

// NewRig returns a Rig that ends with the test.
func NewRig(t testing.TB) *Rig {
	directory, err := os.MkdirTemp("", "switch")
	RequireSuccess(t, err)
	t.Cleanup(func() { RequireSuccess(t, os.RemoveAll(directory)) })
	r := &Rig{
		SwitchNamespace: CreateNamespace(t), Peers: CreateNamespace(t), outputs: make(chan conformance.Output, 4096),
		Directory: directory, CertificateDirectory: filepath.Join(directory, "certificates"),
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("agent log:\n%s", r.ReadAgentLog())
		}
	})
	r.collector = IssueCertificates(t, r.CertificateDirectory)
	RequireSuccess(t,
		r.SwitchNamespace.Connect("eth0", r.Peers, "underlay", 1500), r.SwitchNamespace.Connect("vm2", r.Peers, "guest2", 1500),
		r.SwitchNamespace.Connect("vm3", r.Peers, "guest3", 1500),
		r.Peers.RunIP("link set underlay address "+PeerHardwareAddress.String(), "address add 192.0.2.1/24 dev underlay", "address add 192.0.2.3/24 dev underlay",
			"link set guest2 address 02:00:00:00:00:01", "address add 10.0.0.2/24 dev guest2", "link set guest3 down"))
	r.Sender = r.Listen(t, PreviousAddress, 0)
	go r.receiveOutputs(r.Listen(t, NextAddress, packet.GenevePort), func(datagram []byte) conformance.Output {
		tunnel, frame, _ := packet.ParseTunnel(datagram)
		return conformance.Output{Mark: tunnel.Mark, TunnelHeader: datagram[:len(datagram)-len(frame)], Frame: frame}
	})
	go r.receiveOutputs(r.Listen(t, conformance.ToPort.GetFlow().Destination, uint16(conformance.ToPort)), func(payload []byte) conformance.Output {
		const payloadOffset = packet.EthernetHeaderSize + 20 + 8
		return conformance.Output{IsPort: true, Frame: append(conformance.ToPort.BuildFrame(0)[:payloadOffset], payload...)}
	})
	return r
}

// StartAgent starts the test binary with arguments in the switch's namespace. See RunMain.
func (r *Rig) StartAgent(arguments ...string) (err error) {
	command := append([]string{os.Args[0]}, arguments...)
	if len(r.Capabilities) > 0 {
		command = append([]string{"setpriv", "--pdeathsig=keep", "--bounding-set=-all,+" + strings.Join(r.Capabilities, ",+")}, command...)
	}
	r.Agent, err = r.SwitchNamespace.StartLogged(filepath.Join(r.Directory, "agent.log"), nil, command...)
	return err
}

// ReadAgentLog returns the output of all agents so far.
func (r *Rig) ReadAgentLog() string {
	content, _ := os.ReadFile(filepath.Join(r.Directory, "agent.log")) // No agent may have started.
	return string(content)
}

// Listen returns a socket in Peers that ends with the test.
func (r *Rig) Listen(t testing.TB, address netip.Addr, port uint16) (socket *net.UDPConn) {
	RequireSuccess(t, r.Peers.Do(func() (err error) {
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)))
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	// A burst must fit, whatever net.core.rmem_max is.
	const bufferSize = 16 << 20
	raw, err := socket.SyscallConn()
	RequireSuccess(t, err)
	controlError := raw.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, bufferSize)
	})
	RequireSuccess(t, controlError, err)
	return socket
}

func (r *Rig) receiveOutputs(socket *net.UDPConn, decode func([]byte) conformance.Output) {
	buffer, connection := make([]byte, 2048), ipv4.NewPacketConn(socket)
	if connection.SetControlMessage(ipv4.FlagTTL, true) != nil {
		return // The test has closed the socket.
	}
	for size, control, _, err := connection.ReadFrom(buffer); err == nil; size, control, _, err = connection.ReadFrom(buffer) {
		output := decode(slices.Clone(buffer[:size]))
		output.OuterTTL = uint8(control.TTL)
		if output.IsPort {
			r.toPort.received.Add(1)
		} else if counts := r.findCounts(output.Frame); counts != nil {
			counts.received.Add(1)
		}
		select {
		case r.outputs <- output:
		default:
		}
	}
}

// Dial implements conformance.Switch.
func (r *Rig) Dial() (net.Conn, error) {
	connection, err := r.SwitchNamespace.DialTCP(AgentAddress)
	if err != nil {
		return nil, err
	}
	return r.collector.Connect(connection)
}

// SendFromTunnel implements conformance.Switch.
func (r *Rig) SendFromTunnel(encodedMark, frame []byte) error {
	if parsed, err := mark.Parse(encodedMark); err != nil || !parsed.Probe {
		r.CountSent(frame)
	}
	return r.sendDatagram(encodedMark, frame, false)
}

// SendFromTunnelWithTTL implements conformance.CompactReceiver.
func (r *Rig) SendFromTunnelWithTTL(outerTTL uint8, frame []byte) error {
	connection := ipv4.NewPacketConn(r.Sender)
	previousTTL, err := connection.TTL()
	if err != nil {
		return err
	}
	return errors.Join(connection.SetTTL(int(outerTTL)), r.SendFromTunnel(nil, frame), connection.SetTTL(previousTTL))
}

// SendProbeFromTunnel implements conformance.ProbeReceiver.
func (r *Rig) SendProbeFromTunnel(encodedMark, frame []byte) error {
	return r.sendDatagram(encodedMark, frame, true)
}

func (r *Rig) sendDatagram(encodedMark, frame []byte, isProbe bool) error {
	header := packet.Tunnel{Link: pb.Link_geneve, Network: conformance.Network, Mark: encodedMark, IsProbe: isProbe}.Append(nil)
	_, err := r.Sender.WriteToUDPAddrPort(append(header, frame...), netip.AddrPortFrom(SwitchAddress, packet.GenevePort))
	return err
}

// Outputs implements conformance.Switch.
func (r *Rig) Outputs() <-chan conformance.Output { return r.outputs }
