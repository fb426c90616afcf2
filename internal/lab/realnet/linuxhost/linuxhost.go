// Package linuxhost makes a network namespace a switch that forwards in the kernel: by policy routing between ports and
// Geneve tunnels, with nftables and qdiscs. Each network has a routing table, which the low bits of skb->mark select.
package linuxhost

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"
	"github.com/cilium/ebpf/link"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
)

const (
	// UnderlayInterface must exist in the namespace.
	UnderlayInterface = "eth0"
	// TunnelInterface sends and receives all tunnels.
	TunnelInterface = "geneve0"
	// NetworkMask is the bits of skb->mark that hold the network identifier.
	NetworkMask = 0xFFFF
	// HardwareAddress is that of the tunnel interface, of each port and of each guest, none of which uses ARP.
	HardwareAddress  = "02:00:00:00:00:01"
	minKernelVersion = 6<<16 | 6<<8
	// RuleGroup is the nftables chain in which a packet can be denied.
	RuleGroup = "inet lab acl"
	// SilentDropAction forwards a packet, in a chain of the netdev family, to an interface that does not exist. The kernel
	// frees it without a reason.
	SilentDropAction = "fwd to 2000000000"
)

// The chain "classify" precedes connection tracking, whose zone is the network.
const ruleset = `table inet lab {
	chain classify { type filter hook prerouting priority -400; }
	chain zone { type filter hook prerouting priority -350; }
	chain acl { type filter hook forward priority 0; }
}
`

// CheckRequirements returns why this machine cannot run a Host with its agent, or nil.
func CheckRequirements(programs ...string) error {
	if err := netns.CheckRequirements(append([]string{"nft", "tc"}, programs...)...); err != nil {
		return err
	}
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil {
		return fmt.Errorf("the kernel has no BTF: %w", err)
	}
	// features.HaveProgramType(ebpf.Tracing) tries a function entry hook, which the agent does not use.
	program, err := bpf.LoadProgram(ebpf.ProgramSpec{Name: "lab_empty", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceRawTp, AttachTo: "kfree_skb"},
		func(b *bpf.Builder) { b.Return(0) })
	if err != nil {
		return err
	}
	if version, err := features.LinuxVersionCode(); err != nil || version < minKernelVersion {
		return errors.Join(fmt.Errorf("the kernel's version is %d.%d, expected 6.6 or later for tcx", version>>16, uint8(version>>8)), err, program.Close())
	}
	return program.Close()
}

// Host is the switch. Its methods are not safe for concurrent use.
type Host struct {
	*netns.Namespace
	// Directory receives the files of the agent.
	Directory string
	portLines strings.Builder
	encoder   link.Link
}

// Start configures namespace, whose underlay interface has its address and its routes.
func Start(namespace *netns.Namespace, directory string) (*Host, error) {
	h := &Host{Namespace: namespace, Directory: directory}
	if err := errors.Join(
		h.SetParameter("ipv4/ip_forward", "1"), h.SetParameter("ipv4/conf/all/rp_filter", "0"), h.SetParameter("ipv4/conf/default/rp_filter", "0"),
		h.SetParameter("ipv4/conf/all/send_redirects", "0"), h.SetParameter("ipv4/conf/default/send_redirects", "0"),
		h.RunIP(fmt.Sprintf("link add %s address %s arp off up type vxlan external dstport %d noudpcsum", TunnelInterface, HardwareAddress, packet.GenevePort)),
		h.ApplyRules(ruleset),
	); err != nil {
		return nil, err
	}
	// A Geneve driver keeps packets with different options apart. Here the options are gone before receive offload.
	if _, err := h.Run(nil, "ethtool", "--offload", TunnelInterface, "gro", "off"); err != nil {
		return nil, err
	}
	return h, h.Do(func() error {
		tunnel, tunnelError := net.InterfaceByName(TunnelInterface)
		underlay, underlayError := net.InterfaceByName(UnderlayInterface)
		if err := errors.Join(tunnelError, underlayError); err != nil {
			return err
		}
		var err error
		h.encoder, err = attachGenevePrograms(tunnel.Index, underlay.Index)
		return err
	})
}

// Close ends the encoding of Geneve headers. The namespace is closed separately.
func (h *Host) Close() error { return h.encoder.Close() }

// ApplyRules runs nftables commands.
func (h *Host) ApplyRules(commands string) error {
	_, err := h.Run(strings.NewReader(commands+"\n"), "nft", "--file", "-")
	return err
}

// FormatNetworkMatch returns the nftables expression that matches the packets of network.
func FormatNetworkMatch(network uint32) string {
	return fmt.Sprintf("meta mark & %#x == %d", NetworkMask, network)
}

// AddNetwork creates the routing table of network.
func (h *Host) AddNetwork(network uint32) error {
	return h.RunIP(fmt.Sprintf("rule add fwmark %d/%#x lookup %[1]d", network, NetworkMask))
}

// AddTunnelRoute sends the packets of network for destination to peer.
func (h *Host) AddTunnelRoute(network uint32, destination netip.Prefix, peer netip.Addr) error {
	return h.RunIP(fmt.Sprintf("route add %s table %d encap ip id %[2]d dst %s dev %s", destination, network, peer, TunnelInterface))
}

// AddPort makes the existing interface with name the port portName of network, and routes destinations to it.
func (h *Host) AddPort(name, portName string, network uint32, destinations ...netip.Addr) error {
	commands := []string{fmt.Sprintf("link set %s address %s arp off up", name, HardwareAddress)}
	for _, destination := range destinations {
		commands = append(commands, fmt.Sprintf("route add %s table %d dev %s", destination, network, name))
	}
	fmt.Fprintln(&h.portLines, name, portName, network)
	return errors.Join(h.RunIP(commands...), h.ApplyRules(fmt.Sprintf("add rule inet lab classify iifname %s meta mark set meta mark | %d", name, network)),
		os.WriteFile(h.getPortsPath(), []byte(h.portLines.String()), 0o600))
}

func (h *Host) getPortsPath() string { return filepath.Join(h.Directory, "ports.txt") }

// BuildAgentArguments writes the files of the agent, and returns the arguments of "hoptrace agent linux".
func (h *Host) BuildAgentArguments(switchID, certificateDirectory, listenAddress string, peers map[string]netip.Addr) ([]string, error) {
	peersPath := filepath.Join(h.Directory, "peers.txt")
	return []string{
			"agent", "linux", "--switch-id", switchID, "--certificate-directory", certificateDirectory, "--listen-address", listenAddress,
			"--underlay-interface", UnderlayInterface, "--tunnel-interface", TunnelInterface, "--peers-file", peersPath, "--ports-file", h.getPortsPath(),
			// The programs that stand in for the Geneve driver treat every skb->mark alike.
			"--mark-safe-interface", UnderlayInterface + "," + TunnelInterface,
		},
		errors.Join(netns.WritePeersFile(peersPath, peers), os.WriteFile(h.getPortsPath(), []byte(h.portLines.String()), 0o600))
}
