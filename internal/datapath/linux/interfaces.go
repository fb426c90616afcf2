package linux

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess"
	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/ovn"
)

// hookedInterface is an interface with its programs. It does not change.
type hookedInterface struct {
	*hooks.Interface
	// Port has only an InterfaceName unless role is that of a port.
	ovn.Port
	role hooks.Role
}

// hostView is the host at one refresh. It does not change.
type hostView struct {
	peers         agentprocess.Peers
	peerAddresses map[string][]netip.Addr
	// interfaces is indexed by interface index, which is also the agent.PortID.
	interfaces  map[uint32]*hookedInterface
	underlays   []*hookedInterface
	portIndexes map[string]uint32
	linkLayout
	localAddresses map[netip.Addr]bool
	tunnelPorts    map[uint16]hooks.TunnelPort
}

// isLocal reports whether the host has address. It may have taken it over since the refresh.
func (v *hostView) isLocal(address netip.Addr) bool {
	if v.localAddresses[address] {
		return true
	}
	routes, err := netlink.RouteGet(address.AsSlice())
	return err == nil && len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL
}

func listLocalAddresses() (map[netip.Addr]bool, error) {
	listed, err := netlink.AddrList(nil, unix.AF_UNSPEC)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list the addresses: %w", err)
	}
	addresses := map[netip.Addr]bool{}
	for _, entry := range listed {
		if address, isValid := netip.AddrFromSlice(entry.IP); isValid {
			addresses[address.Unmap()] = true
		}
	}
	return addresses, nil
}

// checkUnderlays returns an error if marked packets may have arrived unseen. Only a new epoch is sound after that.
func (v *hostView) checkUnderlays() error {
	for _, underlay := range v.underlays {
		if !underlay.IsAttached() {
			return refuseHost("the underlay interface %s, or its tc filter, was deleted", underlay.InterfaceName)
		}
	}
	return nil
}

// runRefreshes follows the host. It keeps the last topology while there is no new one, and ends if the host becomes unsupported.
func (d *datapath) runRefreshes(ctx context.Context) error {
	// Changes of the host's rules cause refreshes for at most 1 part in changeSpacingFactor of the time.
	const changeSpacingFactor = 5
	var changeTime time.Time
	for {
		timeout := time.After(d.config.refreshInterval)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
		case <-d.portNames.renames:
		case <-d.ruleChanges:
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-timeout:
			case <-time.After(time.Until(changeTime)):
			}
		}
		startTime := time.Now()
		policingError := d.unblockRateLimits(ctx)
		described, readError := d.readTopology(ctx)
		if readError == nil {
			d.topology = described
		}
		d.checkMarkReaders(ctx)
		err := errors.Join(policingError, readError, d.applyTopology())
		if d.nftables != nil {
			err = errors.Join(err, d.refreshTracingTables(ctx))
		}
		if errors.Is(err, ovn.ErrUnsupportedHost) {
			return err
		}
		d.refreshLimitations(err)
		d.refreshWarning.report(ctx, d.logger, "the host could not be read in full; keeping its previous state", err)
		changeTime = startTime.Add(changeSpacingFactor * time.Since(startTime))
	}
}

// checkMarkReaders keeps the hooks out of skb->mark while a rule, a filter or a route could treat a packet differently for it.
func (d *datapath) checkMarkReaders(ctx context.Context) {
	if hasKernelDatapath() {
		d.markReaders.SwitchDirectory = d.config.ovnHost.RunDirectory
	}
	reader, err := d.markReaders.FindReader(ctx)
	if reader == "" {
		var tunnelError error
		reader, tunnelError = findGroupPolicyTunnel()
		err = errors.Join(err, tunnelError)
	}
	isMultipath, routeError := findMultipathPeers(d.topology.peers)
	if routeError == nil {
		d.hooks.SetMultipathPeers(isMultipath)
		d.multipathPeerCount = len(isMultipath)
	}
	usesTCIndex := reader != "" || d.multipathPeerCount > 0
	d.usesTCIndex.Store(usesTCIndex)
	d.mayEraseOriginal.Store(usesTCIndex && d.markReaders.HasMirror)
	switch d.hooks.UseTCIndex(usesTCIndex); {
	case d.multipathPeerCount > 0:
		d.markWarning.report(ctx, d.logger, "the agent uses skb->tc_index, and packets whose skb->mark is 0 leave for some peers with only the compact mark", fmt.Errorf(
			"the routes to %d peers have several next hops and fib_multipath_hash_policy uses ports; set any bit of skb->mark on tunneled packets", d.multipathPeerCount))
	case reader != "":
		d.markWarning.report(ctx, d.logger, "the agent uses skb->tc_index, so some drops have no rule or stay unproven",
			fmt.Errorf("%s reads bits of --skb-mark-mask %#x, or may; narrow one of the masks, or for an eBPF program that does not, give --mark-safe-interface", reader, d.config.socketMarkMask))
	default:
		d.markWarning.report(ctx, d.logger, "the host's use of skb->mark could not be checked", err)
	}
}

// applyTopology attaches and detaches programs, so that they fit d.topology and the interfaces that exist.
func (d *datapath) applyTopology() error {
	links, err := listLinks()
	if err != nil {
		return err
	}
	d.outages.Update(links, d.config.underlayInterfaces, d.clock.Now())
	layout := describeLinks(links, d.topology, d.config.tunnelInterfaces)
	roles, err := d.config.assignRoles(links, d.topology, layout)
	previous := d.view.Load()
	if err := errors.Join(err, d.config.checkRoutingRules(), checkFlowtables(), previous.checkUnderlays()); err != nil {
		return err
	}
	pathMTUs, err := pathmtu.FindLocalMTUs(d.topology.peers, links, d.config.underlayInterfaces)
	if err != nil {
		return err
	}
	if !slices.Contains(slices.Collect(maps.Values(roles)), hooks.Tunnel) {
		// Only the mark's option needs room, so no path is measured.
		for address := range pathMTUs {
			pathMTUs[address] = 0
		}
	}
	tunnelPorts, err := listTunnelPorts(roles)
	if err != nil {
		return err
	}
	d.hooks.SetPeerSwitches(d.topology.peers)
	view := &hostView{peers: d.topology.peers, peerAddresses: map[string][]netip.Addr{}, interfaces: map[uint32]*hookedInterface{}, portIndexes: map[string]uint32{}}
	view.linkLayout, view.tunnelPorts = layout, tunnelPorts
	if view.localAddresses, err = listLocalAddresses(); err != nil {
		return err
	}
	err = d.hooks.SetLocalAddresses(view.localAddresses)
	for address, switchID := range view.peers {
		view.peerAddresses[switchID] = append(view.peerAddresses[switchID], address)
	}
	expected := map[uint32]hookedInterface{}
	for link, role := range roles {
		port := d.topology.ports[link.Attrs().Name]
		port.InterfaceName = link.Attrs().Name
		expected[uint32(link.Attrs().Index)] = hookedInterface{Port: port, role: role}
	}
	var removedPorts []agent.PortID
	for index, hooked := range previous.interfaces {
		// A renamed port keeps its programs, so that they miss no packet.
		renamed := *hooked
		if renamed.Name = expected[index].Name; expected[index].Port == renamed.Port && expected[index].role == hooked.role && hooked.IsAttached() {
			if view.interfaces[index] = &renamed; renamed.Name != hooked.Name {
				removedPorts = append(removedPorts, agent.PortID(index))
			}
			continue
		}
		if hooked.Close(); hooked.role == hooks.Underlay {
			err = errors.Join(err, refuseHost("the underlay interface %s was renamed", hooked.InterfaceName))
		}
		removedPorts = append(removedPorts, agent.PortID(index))
	}
	err = errors.Join(err, d.hooks.SetLowerInterfaces(slices.Concat(slices.Collect(maps.Values(layout.lowerIndexes))...)))
	err = errors.Join(err, d.refreshStackedLinks(view), d.attachInterfaces(view, expected))
	d.view.Store(view)
	d.hooks.SetTunnelPorts(tunnelPorts)
	for _, port := range removedPorts {
		d.tracer.RemovePort(port)
	}
	d.countReceiveDrops(roles)
	err = errors.Join(err, d.paths.SetPeers(pathMTUs, d.hooks.SetPeers), d.lifetimeFilters.retainPeers(view.peers))
	d.senders.SetPeers(view.peers, d.clock.Now())
	return err
}

// attachInterfaces completes view. A port whose programs cannot be attached is left out, so its packets are unproven.
func (d *datapath) attachInterfaces(view *hostView, expected map[uint32]hookedInterface) (err error) {
	for index, hooked := range expected {
		if view.interfaces[index] == nil {
			var attachError error
			if hooked.Interface, attachError = d.hooks.Attach(int(index), hooked.role); attachError != nil {
				if attachError = fmt.Errorf("attach the programs to %s: %w", hooked.InterfaceName, attachError); hooked.role == hooks.Underlay {
					attachError = refuseHost("%v", attachError)
				}
				err = errors.Join(err, attachError)
				continue
			}
			view.interfaces[index] = &hooked
		}
		switch {
		case hooked.role.IsPort():
			view.portIndexes[hooked.Name] = index
		case hooked.role == hooks.Underlay:
			view.underlays = append(view.underlays, view.interfaces[index])
		}
		// The running agent does not need the filter, so a failure is logged and retried at the next refresh.
		if filterError := view.interfaces[index].InstallFilter(); filterError != nil {
			err = errors.Join(err, fmt.Errorf("attach the filter that outlives the agent to %s: %w", hooked.InterfaceName, filterError))
		}
	}
	return err
}

// countReceiveDrops reports the packets that the underlay's NICs had no room for.
func (d *datapath) countReceiveDrops(roles map[netlink.Link]hooks.Role) {
	var total uint64
	for link, role := range roles {
		if statistics := link.Attrs().Statistics; role == hooks.Underlay && statistics != nil {
			total += statistics.RxMissedErrors + statistics.RxFifoErrors + statistics.RxOverErrors
		}
	}
	if d.tracer != nil && total > d.receiveDropCount {
		d.tracer.CountReceiveDrops(total - d.receiveDropCount)
	}
	d.receiveDropCount = total
}

func (d *datapath) detachInterfaces() {
	for _, hooked := range d.view.Load().interfaces {
		hooked.Close()
	}
}
