// Package ovshost runs an Open vSwitch of its own, with the user-space datapath, in a network namespace.
package ovshost

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
)

const (
	// Bridge has the tunnel ports.
	Bridge = "br-int"
	// UnderlayInterface is in the bridge underlayBridge, which has the host's address.
	UnderlayInterface = "eth0"
	underlayBridge    = "br-phy"
	// GenevePort is the OpenFlow port number of a Geneve tunnel to the address in tun_dst.
	GenevePort = 1

	startTimeout = 30 * time.Second
)

// Programs are those that a Host runs.
var Programs = []string{"ovsdb-tool", "ovsdb-server", "ovs-vswitchd", "ovs-vsctl", "ovs-ofctl", "ovs-appctl"}

// Config describes a host. Namespace must have UnderlayInterface.
type Config struct {
	Namespace *netns.Namespace
	// Directory exists, and receives the database, the sockets and the logs.
	Directory string
	Address   netip.Prefix
	// Gateway is the next hop to all peers, and has GatewayHardwareAddress.
	Gateway                netip.Addr
	GatewayHardwareAddress net.HardwareAddr
	// Flows are the operator's, which are installed after each start.
	Flows []string
	// ReceiveBufferBytes, unless it is 0, replaces the default buffer of the underlay interface, which holds about 250 packets.
	ReceiveBufferBytes int
}

// Host is a running ovsdb-server and ovs-vswitchd. They end when the namespace is closed.
type Host struct {
	Config
	daemon *netns.Process
}

// Start returns when the switch forwards.
func Start(config Config) (*Host, error) {
	h := &Host{Config: config}
	database := filepath.Join(h.Directory, "conf.db")
	if _, err := h.Run("", "ovsdb-tool", "create", database); err != nil {
		return nil, err
	}
	if _, err := h.startDaemon("ovsdb-server", database, "--remote=punix:"+filepath.Join(h.Directory, "db.sock")); err != nil {
		return nil, err
	}
	if err := h.Configure(fmt.Sprintf("--no-wait --retry init -- add-br %[1]s -- set bridge %[1]s datapath_type=netdev -- add-port %[1]s %[2]s "+
		"-- add-br %[3]s -- set bridge %[3]s datapath_type=netdev fail_mode=secure "+
		"-- add-port %[3]s geneve -- set interface geneve type=geneve options:remote_ip=flow options:key=flow ofport_request=%[4]d",
		underlayBridge, UnderlayInterface, Bridge, GenevePort)); err != nil {
		return nil, err
	}
	// Reverse path filtering keeps the kernel from also answering the packets that the switch reads from the interface.
	return h, errors.Join(h.Namespace.SetParameter("ipv4/conf/"+UnderlayInterface+"/rp_filter", "1"), h.StartSwitch())
}

func (h *Host) getEnvironment() []string {
	return []string{"OVS_RUNDIR=" + h.Directory, "OVS_LOGDIR=" + h.Directory, "OVS_DBDIR=" + h.Directory, "OVS_SYSCONFDIR=" + h.Directory}
}

// RaisePriority returns the command that runs arguments with the priority that ovs-ctl gives to Open vSwitch. A switch
// that waits for a CPU overflows its socket buffer, and one that catches up in a burst overflows the next.
func RaisePriority(arguments ...string) []string {
	return append([]string{"nice", "-n", "-10"}, arguments...)
}

func (h *Host) startDaemon(arguments ...string) (*netns.Process, error) {
	return h.Namespace.StartLogged(filepath.Join(h.Directory, arguments[0]+".log"), h.getEnvironment(),
		RaisePriority(append(arguments, "--pidfile", "-vsyslog:off")...)...)
}

// Run runs an Open vSwitch program against the host, with input. The program has the priority of the switch, which
// closes an OpenFlow connection whose hello message is a second late.
func (h *Host) Run(input string, arguments ...string) (string, error) {
	return h.Namespace.Run(strings.NewReader(input), slices.Concat(RaisePriority("env"), h.getEnvironment(), arguments)...)
}

// Configure runs ovs-vsctl with arguments, which are separated by spaces.
func (h *Host) Configure(arguments string) error {
	_, err := h.Run("", append([]string{"ovs-vsctl", fmt.Sprintf("--timeout=%d", startTimeout/time.Second)}, strings.Fields(arguments)...)...)
	return err
}

// AddFlows adds flows to Bridge until the next restart.
func (h *Host) AddFlows(flows ...string) error {
	_, err := h.Run(strings.Join(flows, "\n"), "ovs-ofctl", "--protocols=OpenFlow13", "--bundle", "add-flows", Bridge, "-")
	return err
}

// StartSwitch starts ovs-vswitchd after KillSwitch, and returns when it forwards.
func (h *Host) StartSwitch() (err error) {
	if h.daemon, err = h.startDaemon("ovs-vswitchd", "--disable-system"); err != nil {
		return err
	}
	// A change of the database returns when the switch has applied its whole configuration.
	if err := h.Configure(fmt.Sprintf("set bridge %s external_ids:start-time=%d", Bridge, time.Now().UnixNano())); err != nil {
		return err
	}
	if err := h.Namespace.RunIP(fmt.Sprintf("address replace %s dev %s", h.Address, underlayBridge), "link set "+underlayBridge+" up",
		"route replace default via "+h.Gateway.String()); err != nil {
		return err
	}
	if h.ReceiveBufferBytes != 0 {
		if err := resizePacketSockets(h.daemon.ID(), h.ReceiveBufferBytes); err != nil {
			return err
		}
	}
	routeError := h.addDefaultRoute()
	// Without a neighbor entry the switch discards the first packet to the gateway and sends an ARP request instead.
	_, neighborError := h.Run("", "ovs-appctl", "tnl/neigh/set", underlayBridge, h.Gateway.String(), h.GatewayHardwareAddress.String())
	return errors.Join(routeError, neighborError, h.AddFlows(h.Flows...))
}

// addDefaultRoute retries, because the switch refuses the route until netlink has told it of the bridge's address.
func (h *Host) addDefaultRoute() error {
	const timeout, retryDelay = 20 * time.Second, 20 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryDelay) {
		if _, err := h.Run("", "ovs-appctl", "ovs/route/add", "0.0.0.0/0", underlayBridge, h.Gateway.String()); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// ReadHardwareAddress returns the Ethernet address that belongs to Address. It does not change at a restart.
func (h *Host) ReadHardwareAddress() (address net.HardwareAddr, err error) {
	err = h.Namespace.Do(func() error {
		bridge, err := net.InterfaceByName(underlayBridge)
		if err == nil {
			address = bridge.HardwareAddr
		}
		return err
	})
	return address, err
}

// KillSwitch ends ovs-vswitchd with SIGKILL.
func (h *Host) KillSwitch() { h.daemon.Kill() }

// SetPaused stops or continues ovs-vswitchd.
func (h *Host) SetPaused(isPaused bool) error {
	if isPaused {
		return h.daemon.SendSignal(syscall.SIGSTOP)
	}
	return h.daemon.SendSignal(syscall.SIGCONT)
}

// BuildAgentArguments writes the peers file, and returns the arguments of "hoptrace agent ovs" for the host.
func (h *Host) BuildAgentArguments(switchID, certificateDirectory, listenAddress string, peers map[string]netip.Addr) ([]string, error) {
	peersFile := filepath.Join(h.Directory, "peers.txt")
	return []string{
		"agent", "ovs", "--switch-id", switchID, "--certificate-directory", certificateDirectory, "--listen-address", listenAddress,
		"--run-directory", h.Directory, "--underlay-interface", UnderlayInterface, "--peers-file", peersFile,
	}, netns.WritePeersFile(peersFile, peers)
}
