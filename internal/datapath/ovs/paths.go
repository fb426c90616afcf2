package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// firstMeasurementTimeout bounds the wait for the MTUs of the paths before the agent serves.
	firstMeasurementTimeout = 2 * time.Second
	// These are the sizes of the IP, UDP and Geneve headers, and of an option's header.
	ipv4TunnelSize, ipv6TunnelSize, optionHeaderSize = 20 + 8 + 8, 40 + 8 + 8, 4
	markOptionSize                                   = optionHeaderSize + mark.Size
)

// pathTable outlives the connections to the bridge.
type pathTable struct {
	*pathmtu.Table
	// hasChanged is set if the flows lack a change of the paths, the peers or the ports.
	hasChanged atomic.Bool
	// localMTUs are those of the last call of SetPeers.
	localMTUs map[netip.Addr]int
}

// setPeers gives the peers to a.paths, and reads the sizes on which the flows for the paths depend.
func (a *adapter) setPeers(ctx context.Context) error {
	links, err := netlink.LinkList()
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return fmt.Errorf("list the interfaces: %w", err)
	}
	a.outages.Update(links, a.config.UnderlayInterfaces, a.clock.Now())
	a.maxArrivalSize = 0
	for _, link := range links {
		if _, isUnderlay := a.underlays[link.Attrs().Index]; isUnderlay {
			a.maxArrivalSize = max(a.maxArrivalSize, link.Attrs().MTU-ipv4TunnelSize-markOptionSize)
		}
	}
	if a.otherOptionsSize, err = a.bridge.sumOtherOptions(ctx); err != nil {
		return err
	}
	localMTUs, err := pathmtu.FindLocalMTUs(a.peers, links, a.config.UnderlayInterfaces)
	if err != nil {
		return err
	}
	// After a restart the switch accepts the agent before its underlay bridge has an address, and so the kernel a route.
	for address, mtu := range localMTUs {
		localMTUs[address] = cmp.Or(mtu, a.paths.localMTUs[address])
	}
	a.paths.localMTUs = localMTUs
	return a.paths.SetPeers(localMTUs, func(map[netip.Addr]pathmtu.Path) error {
		a.paths.hasChanged.Store(true)
		return nil
	})
}

func (a *adapter) waitForMeasurements(ctx context.Context) {
	for endTime := a.clock.Now() + firstMeasurementTimeout; a.paths.IsMeasuringNewPeers() && a.clock.Now() < endTime && ctx.Err() == nil; {
		time.Sleep(roundInterval)
	}
}

// findSizeRange returns the range for path, whose headers have the family of address.
func (a *adapter) findSizeRange(address netip.Addr, path pathmtu.Path) sizeRange {
	headerSize := ipv6TunnelSize
	if address.Is4() {
		headerSize = ipv4TunnelSize
	}
	addedSize := headerSize + a.otherOptionsSize + markOptionSize
	switch {
	case path.MeasuredMTU != 0:
		return sizeRange{path.MeasuredMTU - addedSize, path.MeasuredMTU - headerSize}
	case path.MaxMarkedSize-addedSize < a.maxArrivalSize:
		return sizeRange{max(0, path.MaxMarkedSize-addedSize), math.MaxUint16}
	}
	return sizeRange{}
}

// mayCheckSizes reports whether the flows can check the size of a marked packet for one of peers.
func (a *adapter) mayCheckSizes(peers map[netip.Addr]bool) bool {
	paths := a.paths.ListPaths()
	for peer := range peers {
		if a.findSizeRange(peer, paths[peer]) != (sizeRange{}) {
			return true
		}
	}
	return false
}

func (a *adapter) updatePathFlows(ctx context.Context) error {
	if !a.paths.hasChanged.Load() {
		return nil
	}
	return a.bridge.changeFlows(ctx, a.listPathFlows())
}

// listPathFlows returns the commands that make the flows fit a.paths.
func (a *adapter) listPathFlows() []string {
	a.paths.hasChanged.Store(false)
	return a.listFlowsForPaths(a.paths.ListPaths())
}

// listFlowsForPaths gives each peer that is not in paths the limit of Config.MinUnderlayMTU. It changes paths.
func (a *adapter) listFlowsForPaths(paths map[netip.Addr]pathmtu.Path) []string {
	// Open vSwitch may have a route that the kernel lacks.
	unknownPath := pathmtu.Path{MaxMarkedSize: int(a.config.MinUnderlayMTU)}
	unknownAddress := netip.IPv4Unspecified()
	maps.DeleteFunc(paths, func(address netip.Addr, path pathmtu.Path) bool {
		if address.Is6() {
			unknownAddress = netip.IPv6Unspecified()
		}
		return path.MaxMarkedSize == 0 || path == unknownPath
	})
	addresses := slices.SortedFunc(maps.Keys(paths), netip.Addr.Compare)
	var limits []tunnelLimit
	// Nothing checks a measurement while the agent is stopped, so it expires in favor of the limit of unknownPath.
	measuredPrefix := fmt.Sprintf("hard_timeout=%d,priority=2,", a.config.RuleTimeout/time.Second)
	for _, number := range slices.Sorted(maps.Keys(a.ports)) {
		if a.ports[number].interfaceType != "geneve" || a.ports[number].number < 0 {
			continue
		}
		match := fmt.Sprintf("%s=%d", a.pipeline.formatArgument(), number)
		limits = append(limits, tunnelLimit{"priority=1," + match, a.findSizeRange(unknownAddress, unknownPath)})
		if remote, err := netip.ParseAddr(a.ports[number].options["remote_ip"]); err == nil {
			if path, found := paths[remote]; found {
				limits = append(limits, tunnelLimit{measuredPrefix + match, a.findSizeRange(remote, path)})
			}
			continue
		}
		for _, address := range addresses {
			field := map[bool]string{true: "tun_dst", false: "tun_ipv6_dst"}[address.Is4()]
			limits = append(limits, tunnelLimit{fmt.Sprintf("%s%s,%s=%s", measuredPrefix, match, field, address), a.findSizeRange(address, paths[address])})
		}
	}
	return a.pipeline.listSizeFlows(limits, a.forbidsSizeChecks)
}

func (a *adapter) confirmSend(send tunnelPacket) pathmtu.SendState {
	return a.paths.ConfirmSend(send.peer, send.packet.Size, send.packet.Time)
}
