package linux

import (
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// inferCause explains held, a drop of v before any qdisc for which the kernel gives no reason, by the packet's route and
// the interface for which it was bound.
func inferCause(v *visit, held *heldDrop) *agent.Drop {
	switch routeError := unix.Errno(max(int16(held.RouteError), -int16(held.RouteError))); {
	case routeError == unix.EINVAL || routeError == unix.EACCES:
		// These are the errors of a blackhole and a prohibit route.
		return &agent.Drop{Reason: pb.DropReason_blackhole_route}
	case routeError == unix.EHOSTUNREACH || routeError == unix.ENETUNREACH:
		return &agent.Drop{Reason: pb.DropReason_no_route}
	case !held.hasOwnHeader() || held.InterfaceIndex == v.arrival.InterfaceIndex:
	case uint32(held.Size) > held.MTU && held.HasRoute == 0:
		return &agent.Drop{Reason: pb.DropReason_mtu_exceeded, MTU: held.MTU}
	}
	return &agent.Drop{Reason: pb.DropReason_unknown}
}

// delayControlTypes are the qdiscs that drop packets for their delay.
var delayControlTypes = []string{"fq_codel", "codel", "cake"}

// hasDelayControl reports whether a qdisc of the interface drops packets for their delay, and has dropped some. Linux 6.12
// gives no reason for that.
func hasDelayControl(interfaceIndex int) bool {
	qdiscs, _ := netlink.QdiscList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: interfaceIndex}}) // Without them the drop has no reason.
	return slices.ContainsFunc(qdiscs, func(qdisc netlink.Qdisc) bool {
		statistics := qdisc.Attrs().Statistics
		return slices.Contains(delayControlTypes, qdisc.Type()) && statistics != nil && statistics.Queue != nil && statistics.Queue.Drops > 0
	})
}
