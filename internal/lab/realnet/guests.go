package realnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

const (
	firstNetwork         = 100
	nicName              = "eth0"
	guestInterface       = "guest0"
	guestHardwareAddress = linuxhost.HardwareAddress
	firstClientPort      = 20000
	firstServerPort      = 5201
	// Each program sends packetsPerSecond packets with payloadSize bytes.
	packetsPerSecond = 50
	payloadSize      = 200
	httpResponse     = "served\n"
)

// tenant is one network with its guests and flows.
type tenant struct {
	*scenario.RealTenant
	network        uint32
	client, server *guest
	vxlanEndpoint  endpoint
	flows          []*guestFlow
	// faultsInjected is closed when the injection of each of its faults has ended.
	faultsInjected chan struct{}
	// stopTime is when the first of flows was stopped, or 0.
	stopTime atomic.Int64
}

// guest is a VM. hop is nil for one behind a VXLAN endpoint.
type guest struct {
	*netns.Namespace
	name      string
	hop       *hop
	addresses []netip.Addr
	capture   *capture
}

type guestFlow struct {
	// id is that of the flow in the history. It differs from that of every tenant.
	id      packet.FlowID
	name    string
	tuple   flow.Tuple
	process *netns.Process
}

func (g *guest) getPortName() string { return g.name + "/" + nicName }

func (t *tenant) listGuests() []*guest { return []*guest{t.client, t.server} }

func (t *tenant) getReceiver(isReply bool) *guest {
	if isReply {
		return t.client
	}
	return t.server
}

func (f *guestFlow) getID(isReply bool) packet.FlowID {
	if isReply {
		return f.id.Reply()
	}
	return f.id
}

func (t *tenant) getTapName() string { return fmt.Sprintf("tap%d", t.network) }

func (t *tenant) getVXLANPeerID() string { return t.Name + ".vxlan" }

// getFlowID returns the ID by which the faults of stand-in switches select the tenant's packets.
func (t *tenant) getFlowID(isReply bool) packet.FlowID {
	if isReply {
		return packet.FlowID(t.network).Reply()
	}
	return packet.FlowID(t.network)
}

func (n *Network) addTenant(index int) (err error) {
	described := &n.config.Network.Tenants[index]
	t := &tenant{
		faultsInjected: make(chan struct{}),
		RealTenant:     described, network: uint32(firstNetwork + index), client: &guest{name: described.Name + ".client", hop: n.hops[0]},
		server: &guest{name: described.Name + ".server", hop: n.hops[len(n.hops)-1], addresses: backendAddresses},
	}
	if t.Program == scenario.Iperf3UDP {
		t.server.addresses = backendAddresses[:1] // iperf3 answers a datagram from the server's first address.
	}
	destination := backendAddresses[0]
	for _, h := range n.hops {
		if h.Role == scenario.LoadBalancer {
			destination = virtualAddress
		}
	}
	for flowIndex := range t.FlowCount {
		tuple := flow.Tuple{Network: t.network, Protocol: flow.ICMP, Source: netip.AddrFrom4([4]byte{10, 1, 0, byte(10 + flowIndex)}), Destination: destination}
		if t.Program != scenario.Ping {
			tuple.Protocol, tuple.SourcePort, tuple.DestinationPort = flow.TCP, uint16(firstClientPort+flowIndex), uint16(firstServerPort+flowIndex)
		}
		if t.Program == scenario.Iperf3UDP {
			tuple.Protocol = flow.UDP
		}
		t.client.addresses = append(t.client.addresses, tuple.Source)
		t.flows = append(t.flows, &guestFlow{id: packet.FlowID(t.network<<8) + packet.FlowID(flowIndex), name: fmt.Sprintf("%s-%d", t.Name, flowIndex+1), tuple: tuple})
	}
	n.tenants = append(n.tenants, t)
	if t.VXLANServer {
		t.vxlanEndpoint, err = n.createEndpoint()
		t.server.Namespace, t.server.hop = t.vxlanEndpoint.Namespace, nil
	}
	return err
}

func (n *Network) startGuests(ctx context.Context, t *tenant) error {
	for _, g := range t.listGuests() {
		if err := n.connectGuest(ctx, t, g); err != nil {
			return fmt.Errorf("connect %s: %w", g.name, err)
		}
	}
	for _, f := range t.flows {
		if err := n.startFlow(ctx, t, f); err != nil {
			return fmt.Errorf("start flow %s: %w", f.name, err)
		}
	}
	return nil
}

func (n *Network) connectGuest(ctx context.Context, t *tenant, g *guest) (err error) {
	if g.hop == nil {
		err = errors.Join(t.vxlanEndpoint.assignAddress(), g.RunIP(fmt.Sprintf("link add %s type vxlan id %d remote %s dstport %d nolearning",
			guestInterface, t.network, n.hops[len(n.hops)-1].address, packet.VXLANPort)), n.waitUntilReachable(ctx, t.vxlanEndpoint))
	} else if g.hop.linux == nil {
		if g.Namespace, err = n.createNamespace(); err == nil {
			err = g.hop.MoveLink(t.getTapName(), g.Namespace, guestInterface)
		}
	}
	if err != nil {
		return err
	}
	commands := []string{fmt.Sprintf("link set %s address %s arp off mtu %d up", guestInterface, guestHardwareAddress, guestMTU)}
	for _, address := range g.addresses {
		commands = append(commands, fmt.Sprintf("address add %s/8 dev %s", address, guestInterface))
	}
	if err := g.RunIP(commands...); err != nil {
		return err
	}
	// Without offloads the capture shows the packets as they are on the wire.
	if _, err := g.Run(nil, "ethtool", "--offload", guestInterface, "tx", "off", "gso", "off", "gro", "off"); err != nil {
		return err
	}
	g.capture, err = n.startCapture(ctx, g.Namespace, guestInterface, g.name)
	return err
}

// startFlow returns when the client has reported its first reply or its connection.
func (n *Network) startFlow(ctx context.Context, t *tenant, f *guestFlow) (err error) {
	source, destination := f.tuple.Source.String(), f.tuple.Destination.String()
	sourcePort, destinationPort := strconv.Itoa(int(f.tuple.SourcePort)), strconv.Itoa(int(f.tuple.DestinationPort))
	var arguments []string
	var readyText string
	switch t.Program {
	case scenario.Ping:
		readyText = "bytes from"
		arguments = []string{"ping", "-n", "-i", fmt.Sprint(1.0 / packetsPerSecond), "-s", strconv.Itoa(payloadSize), "-I", source, destination}
	case scenario.Curl:
		readyText, err = httpResponse, n.startHTTPServer(t.server, destinationPort)
		// The keepalive restores the connection's NAT session after a restart of Open vSwitch.
		arguments = []string{
			"curl", "--disable", "--noproxy", "*", "--silent", "--show-error", "--no-buffer", "--fail-early", "--keepalive-time", "1",
			"--rate", fmt.Sprintf("%d/s", packetsPerSecond), "--interface", source, "--local-port", sourcePort,
			fmt.Sprintf("http://%s:%s/[1-10000000]", destination, destinationPort),
		}
	default:
		readyText = "connected to"
		_, err = n.startAndAwaitText(ctx, t.server.Namespace, f.name+".server", "listening", "iperf3", "--server", "--forceflush", "--port", destinationPort)
		arguments = []string{
			"iperf3", "--client", destination, "--port", destinationPort, "--bind", source, "--cport", sourcePort, "--forceflush", "--no-delay",
			"--time", "0", "--length", strconv.Itoa(payloadSize), "--bitrate", strconv.Itoa(8 * payloadSize * packetsPerSecond), "--pacing-timer", "10000",
		}
		if t.Program == scenario.Iperf3UDP {
			arguments = append(arguments, "--udp")
		}
	}
	if err == nil {
		f.process, err = n.startAndAwaitText(ctx, t.client.Namespace, f.name, readyText, arguments...)
	}
	return err
}

// startAndAwaitText starts arguments, and returns when their output, which is the log logName, contains readyText.
func (n *Network) startAndAwaitText(ctx context.Context, namespace *netns.Namespace, logName, readyText string, arguments ...string) (*netns.Process, error) {
	process, err := namespace.StartLogged(n.getLogPath(logName), nil, arguments...)
	if err != nil {
		return nil, err
	}
	return process, waitUntil(ctx, fmt.Sprintf("%s to print %q", arguments[0], readyText), func() error {
		output, err := os.ReadFile(n.getLogPath(logName))
		if err == nil && !strings.Contains(string(output), readyText) {
			return fmt.Errorf("its output is %.300q", output)
		}
		return err
	})
}

func (n *Network) startHTTPServer(g *guest, port string) error {
	return g.Do(func() error {
		listener, err := net.Listen("tcp4", ":"+port)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, httpResponse) })}
		n.addCloser(server.Close)
		go func() { _ = server.Serve(listener) }() // It returns only after Close.
		return nil
	})
}

// StopFlow ends the client of the flow with name.
func (n *Network) StopFlow(name string) {
	for _, t := range n.tenants {
		for _, f := range t.flows {
			if f.name == name {
				t.stopTime.CompareAndSwap(0, int64(n.getTime()))
				f.process.Kill()
			}
		}
	}
}
