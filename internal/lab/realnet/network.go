// Package realnet runs the real_network of a scenario: Linux guests, and stand-in switches and Open vSwitch or Linux
// hosts, each in a network namespace of its own, joined by a router. Its ledger of packets comes from captures alone.
package realnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/linuxhost"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/ovshost"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/switchhost"
	"github.com/curiocloud/hoptrace/internal/security/pki"
)

const (
	underlayMTU = 1600
	guestMTU    = 1400
	// interfaceName is that of every endpoint's underlay interface.
	interfaceName = ovshost.UnderlayInterface
	// agentAddress and controlAddress are on the loopback interface of each switch's namespace.
	agentAddress   = "127.0.0.1:7444"
	controlAddress = "127.0.0.1:7445"
)

var routerHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 0xFE}

// CheckRequirements returns why this machine cannot run a real network, with Linux hops or with the others, or nil.
func CheckRequirements(isLinux bool) error {
	programs := []string{"tcpdump", "nft", "ping", "curl", "iperf3"}
	if isLinux {
		return linuxhost.CheckRequirements(programs...)
	}
	return netns.CheckRequirements(append(programs, ovshost.Programs...)...)
}

// Config configures a Network.
type Config struct {
	Network  *scenario.RealNetwork
	Seed     uint64
	ArmAhead bool
	Clock    *ledger.Clock
	// Directory receives the captures and the switches' data, and LogDirectory, which exists, the logs.
	Directory, LogDirectory string
	Authority               *pki.Authority
	AuthorityDirectory      string
	// LabBinary runs the stand-in switches. ProductCommand is the hoptrace program with any leading arguments.
	LabBinary      string
	ProductCommand []string
}

// Network is a running real network.
type Network struct {
	config Config
	// wallClockOrigin is the wall clock time of lab time 0, which relates the captures to it.
	wallClockOrigin time.Time
	// router joins the endpoints, and applies the losses on links.
	router        *netns.Namespace
	endpointCount int
	hops          []*hop
	tenants       []*tenant
	// agentEvents holds what the agents of the Open vSwitch and Linux hops have told collectors.
	agentEvents eventlog.Builder
	// samplerEvents has each samplerEvent that is in agentEvents.
	samplerEvents sync.Map

	mutex         sync.Mutex // Guards the fields below.
	namespaces    []*netns.Namespace
	closers       []func() error
	networkFaults []*history.NetworkFault
	nodeFaults    []*history.NodeFault
	gaps          []declaredGap
}

// endpoint is a namespace with a link to the router.
type endpoint struct {
	*netns.Namespace
	address, gateway netip.Addr
	// routerInterface is the router's end of the link.
	routerInterface string
}

// hop is a switch. It has one of standIn, openVSwitch and linux.
type hop struct {
	scenario.RealHop
	endpoint
	index     int
	directory string
	// agentProxyAddress is where collectors reach the agent, in the lab's own namespace.
	agentProxyAddress string
	capture           *capture
	standIn           *switchhost.Client
	openVSwitch       *ovshost.Host
	linux             *linuxhost.Host
	// agent runs agentCommand beside openVSwitch or linux.
	agent        *netns.Process
	agentCommand []string
}

// Start returns when every switch forwards and every flow's connection is open.
func Start(ctx context.Context, config Config) (*Network, error) {
	n := &Network{config: config, wallClockOrigin: time.Now().Round(0).Add(-config.Clock.Now())}
	if err := n.build(ctx); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) build(ctx context.Context) (err error) {
	if n.router, err = n.createNamespace(); err != nil {
		return err
	}
	if err := errors.Join(n.router.SetParameter("ipv4/ip_forward", "1"), n.createLossChain()); err != nil {
		return err
	}
	for index, described := range n.config.Network.Hops {
		h := &hop{RealHop: described, index: index, directory: filepath.Join(n.config.Directory, described.ID)}
		if h.endpoint, err = n.createEndpoint(); err != nil {
			return err
		}
		if err := os.MkdirAll(h.directory, 0o700); err != nil {
			return err
		}
		n.hops = append(n.hops, h)
	}
	for index := range n.config.Network.Tenants {
		if err := n.addTenant(index); err != nil {
			return err
		}
	}
	if err := runConcurrently(n.hops, func(h *hop) error { return n.startHop(ctx, h) }); err != nil {
		return err
	}
	return runConcurrently(n.tenants, func(t *tenant) error { return n.startGuests(ctx, t) })
}

func runConcurrently[Element *hop | *tenant](elements []Element, step func(Element) error) error {
	var group errgroup.Group
	for _, element := range elements {
		group.Go(func() error { return step(element) })
	}
	return group.Wait()
}

func (n *Network) createNamespace() (*netns.Namespace, error) {
	namespace, err := netns.New()
	if err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.namespaces = append(n.namespaces, namespace)
	}
	return namespace, err
}

// createEndpoint gives the new namespace a /30 of 192.0.2.0/24, but does not assign its address.
func (n *Network) createEndpoint() (endpoint, error) {
	namespace, err := n.createNamespace()
	if err != nil {
		return endpoint{}, err
	}
	gateway, linkName := netip.AddrFrom4([4]byte{192, 0, 2, byte(4*n.endpointCount + 1)}), fmt.Sprintf("link%d", n.endpointCount)
	n.endpointCount++
	if err := n.router.Connect(linkName, namespace, interfaceName, underlayMTU); err != nil {
		return endpoint{}, err
	}
	return endpoint{namespace, gateway.Next(), gateway, linkName},
		n.router.RunIP(fmt.Sprintf("link set %s address %s", linkName, routerHardwareAddress), fmt.Sprintf("address add %s/30 dev %s", gateway, linkName))
}

// assignAddress makes the kernel of e the tunnel endpoint.
func (e endpoint) assignAddress() error {
	return e.RunIP(fmt.Sprintf("address add %s/30 dev %s", e.address, interfaceName), fmt.Sprintf("route add 192.0.2.0/24 via %s", e.gateway))
}

// waitUntilReachable returns when e answers the router. The kernel activates a new link, and resolves its neighbor, in the background.
func (n *Network) waitUntilReachable(ctx context.Context, e endpoint) error {
	return waitUntil(ctx, fmt.Sprintf("%s to answer the router", e.address), func() error {
		_, err := n.router.Run(nil, "ping", "-n", "-c", "1", "-W", "1", e.address.String())
		return err
	})
}

func (n *Network) addCloser(closer func() error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closers = append(n.closers, closer)
}

func (n *Network) getLogPath(name string) string {
	return filepath.Join(n.config.LogDirectory, name+".log")
}

func (n *Network) getTime() ledger.Time { return ledger.Time(n.config.Clock.Now()) }

// CountProcesses returns the number of switch and agent processes.
func (n *Network) CountProcesses() int {
	count := len(n.hops)
	for _, h := range n.hops {
		if h.OpenVSwitch {
			count += 2
		}
	}
	return count
}

// Close ends every program and namespace.
func (n *Network) Close() error {
	var err error
	for _, closer := range n.closers {
		err = errors.Join(err, closer())
	}
	for _, namespace := range n.namespaces {
		namespace.Close()
	}
	return err
}
