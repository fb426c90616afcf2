package linux

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
)

// networkBitCount is the size of a tunnel's network identifier.
const networkBitCount = 24

// topology is what the operator or OVN says about the host.
type topology struct {
	peers agentprocess.Peers
	// ports is indexed by interface name. An interface need not exist.
	ports map[string]ovn.Port
	// externalPortError says why the host has no external port although OVN has a provider bridge on it.
	externalPortError error
}

func (c *config) readFiles() (read topology, err error) {
	read = topology{peers: agentprocess.Peers{}, ports: map[string]ovn.Port{}}
	if c.peersFile != "" {
		if read.peers, err = agentprocess.ReadPeers(c.peersFile); err != nil {
			return topology{}, err
		}
	}
	if c.portsFile == "" {
		return read, nil
	}
	interfaceNames := map[string]string{}
	return read, agentprocess.ReadLines("ports-file", c.portsFile, func(fields []string) error {
		network, err := strconv.ParseUint(fields[len(fields)-1], 10, networkBitCount)
		if err != nil || len(fields) != 3 || (fields[1] != agent.ExternalPortName && !strings.Contains(fields[1], "/")) {
			return fmt.Errorf("is %.80q, expected an interface, VM/NIC or %s, and a network identifier below 2^%d", strings.Join(fields, " "), agent.ExternalPortName, networkBitCount)
		}
		port := ovn.Port{InterfaceName: fields[0], Name: fields[1], Network: uint32(network)}
		if earlier, found := read.ports[port.InterfaceName]; found && earlier != port {
			return fmt.Errorf("describes %s, as an earlier line does", port.InterfaceName)
		}
		if earlier, found := interfaceNames[port.Name]; found && earlier != port.InterfaceName {
			return fmt.Errorf("gives %s to %s, but an earlier line gives it to %s", port.Name, port.InterfaceName, earlier)
		}
		read.ports[port.InterfaceName], interfaceNames[port.Name] = port, port.InterfaceName
		return nil
	})
}

// readTopology adds what OVN has to the files.
func (d *datapath) readTopology(ctx context.Context) (topology, error) {
	read, err := d.config.readFiles()
	if err != nil {
		return topology{}, err
	}
	if !d.config.usesOVN {
		return read, d.checkOffload(ctx)
	}
	if d.hasMissedPort.Swap(false) {
		d.ovnReader.Invalidate()
	}
	fromOVN, err := d.ovnReader.ReadTopology(ctx)
	if err != nil {
		return topology{}, err
	}
	maps.Insert(read.peers, maps.All(fromOVN.Peers))
	for _, port := range fromOVN.Ports {
		read.ports[port.InterfaceName] = port
	}
	read.externalPortError = d.config.addExternalPort(read.ports, fromOVN.ProviderInterfaces)
	return read, nil
}

// addExternalPort adds the only one of providerInterfaces to ports, unless they have an external port. It returns why it cannot.
func (c *config) addExternalPort(ports map[string]ovn.Port, providerInterfaces []string) error {
	hasExternalPort := slices.ContainsFunc(slices.Collect(maps.Values(ports)), func(port ovn.Port) bool { return port.Name == agent.ExternalPortName })
	providerInterfaces = slices.DeleteFunc(slices.Clone(providerInterfaces), func(name string) bool { return ports[name].Name != "" })
	switch {
	case hasExternalPort || len(providerInterfaces) == 0:
		return nil
	case len(providerInterfaces) > 1:
		return fmt.Errorf("the provider bridges have several interfaces (%s), and a switch has one external port", strings.Join(providerInterfaces, ", "))
	case slices.Contains(c.underlayInterfaces, providerInterfaces[0]):
		return fmt.Errorf("the provider bridge's interface %s also carries the tunnels", providerInterfaces[0])
	}
	link, err := netlink.LinkByName(providerInterfaces[0])
	if err == nil {
		err = checkLink(link, hooks.Port)
	}
	if err != nil {
		return fmt.Errorf("the provider bridge's interface %s: %w", providerInterfaces[0], err)
	}
	ports[providerInterfaces[0]] = ovn.Port{InterfaceName: providerInterfaces[0], Name: agent.ExternalPortName}
	return nil
}

// checkOffload refuses a host whose Open vSwitch offloads its flows, and fails if that cannot be ruled out.
func (d *datapath) checkOffload(ctx context.Context) error {
	if !hasKernelDatapath() {
		return nil
	}
	if err := d.config.ovnHost.CheckOffload(ctx); err != nil {
		return fmt.Errorf("check the Open vSwitch at --run-directory %s for hardware offload: %w", d.config.ovnHost.RunDirectory, err)
	}
	return nil
}

// hasKernelDatapath reports whether the host has the kernel datapath of Open vSwitch.
func hasKernelDatapath() bool {
	_, err := netlink.LinkByName(kernelDatapathName)
	return err == nil
}

// checkFlowtables refuses a host on which nftables offloads connections to hardware.
func checkFlowtables() error {
	flowtable, err := nftrace.FindOffloadedFlowtable()
	if flowtable != "" {
		return refuseOffload("the nftables flowtable %s has the flag offload, and offloaded packets bypass the kernel's hooks", flowtable)
	}
	return err
}
