package linux

import (
	"errors"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findRouteFailure returns nil unless the route to the peer of event, an Unrouted, is missing after the packet too.
func (v *hostView) findRouteFailure(event *hooks.Event) *agent.Drop {
	peer := v.peers.GetSwitchID(event.Peer.Get())
	switch _, err := netlink.RouteGet(event.Peer.Get().AsSlice()); {
	case errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EACCES):
		return &agent.Drop{Reason: pb.DropReason_blackhole_route, TunnelPeer: peer}
	case !errors.Is(err, unix.ENETUNREACH) && !errors.Is(err, unix.EHOSTUNREACH):
		return nil
	case slices.ContainsFunc(v.underlays, func(underlay *hookedInterface) bool {
		link, err := netlink.LinkByName(underlay.InterfaceName)
		return err != nil || link.Attrs().Flags&net.FlagRunning != 0
	}):
		return &agent.Drop{Reason: pb.DropReason_no_route, TunnelPeer: peer}
	}
	return &agent.Drop{Reason: pb.DropReason_port_down, TunnelPeer: peer}
}
