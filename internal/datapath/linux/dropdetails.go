package linux

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newConnectionState is the hooks.Event.ConnectionState for IP_CT_NEW.
const newConnectionState = 3

// isOnlyReceiver reports whether the IP stack is the only receiver of a frame at the interface. A bridge passes it copies of
// the frames that it forwards, and a program can forward those of a promiscuous interface through a packet socket.
func isOnlyReceiver(interfaceIndex int) bool {
	link, err := netlink.LinkByIndex(interfaceIndex)
	return err == nil && link.Attrs().MasterIndex == 0 && link.Attrs().Promisc == 0 && link.Type() != "bridge" && link.Type() != "openvswitch"
}

// isBridgedToItsArrival reports whether held, a drop of v, is at the bridge port by which v came, and the bridge has learned
// the frame's destination on that port. It does not send a frame back, and gives no reason for that drop.
func (d *datapath) isBridgedToItsArrival(v *visit, held *heldDrop) bool {
	view := d.view.Load()
	bridge, address := view.bridges[held.InterfaceIndex], getDestinationAddress(&v.arrival)
	if bridge == nil || bridge.filtersVLANs || held.HasOtherHeader != 0 || view.ownAddresses[address] || held.InterfaceIndex != v.arrival.InterfaceIndex {
		return false
	}
	portIndex, err := lookUpForwardingEntry(bridge.index, address)
	return err == nil && portIndex == int(held.InterfaceIndex)
}

// refineDrop adds to drop, which has the translation of the kernel's reason name for held, what the host's state tells about it.
func (d *datapath) refineDrop(drop *agent.Drop, v *visit, held *heldDrop, name string) {
	isOuter := held.HasOtherHeader != 0
	mayLackConnection := drop.Reason == pb.DropReason_connection_tracking || (drop.Reason == pb.DropReason_netfilter && held.ConnectionState == 0)
	switch {
	case mayLackConnection && d.connections.wasFullAt(v.packet.Time):
		drop.Reason, drop.Detail = pb.DropReason_connection_table_full, fmt.Sprintf("nf_conntrack_max is %d", d.connections.maxCount.Load())
		return
	case drop.Reason == pb.DropReason_netfilter:
		// The kernel confirms a connection after every chain, so a packet that it drops then has its translated source, and no rule.
		isTranslated := held.hasOwnHeader() && (held.packet.Flow.Source != v.packet.Flow.Source || held.packet.Flow.SourcePort != v.packet.Flow.SourcePort)
		if drop.Detail = d.explainMissingRule(v); drop.Detail == "" && isTranslated && held.ConnectionState == newConnectionState && d.connections.hadClashAt(v.packet.Time) {
			drop.Reason = pb.DropReason_nat_exhausted
		}
		return
	case drop.Reason == pb.DropReason_queue_full:
		if drop.Queue != pb.Queue_receive && held.IsInDriver == 0 {
			drop.Detail = describeShaper(int(held.InterfaceIndex))
		}
		return
	case drop.Reason == pb.DropReason_no_neighbor && isOuter:
		drop.TunnelPeer = d.view.Load().peers.GetSwitchID(held.Destination.Get())
	case drop.Reason == pb.DropReason_bad_checksum && isOuter:
		drop.Reason = pb.DropReason_bad_tunnel_checksum
	case drop.Reason == pb.DropReason_taken_by_host && isOuter:
		drop.Reason, drop.Detail = pb.DropReason_tunnel_error, fmt.Sprintf("no tunnel interface is up on UDP port %d", held.DestinationPort)
		return
	}
	if name == hooks.NeighborFailureReason {
		drop.Detail = "no reply to ARP or neighbor discovery"
	} else if name != unspecifiedReason {
		drop.Detail = "kernel reason " + name
	}
	if isOuter && drop.Detail != "" {
		drop.Detail += ", for the tunnel packet"
	}
}

// explainMissingRule says why the drop of v by netfilter has no rule, or returns "".
func (d *datapath) explainMissingRule(v *visit) string {
	var clauses []string
	if tables := nftrace.DescribeLegacyTables(); tables != "" {
		clauses = append(clauses, "the host uses "+tables)
	}
	if d.nftables == nil {
		clauses = append(clauses, "the agent does not read nftables")
	} else if v.carrier == nftrace.NoCarrier {
		clauses = append(clauses, "the agent cannot read nftables while the host uses its --skb-mark-mask")
	}
	return strings.Join(clauses, "; ")
}

// describeShaper returns the qdisc that limits the rate of the interface, such as "tbf at 10 Mbit/s", or "".
func describeShaper(interfaceIndex int) string {
	link := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: interfaceIndex}}
	qdiscs, _ := netlink.QdiscList(link) // Without them the drop is that of a full queue.
	for _, qdisc := range qdiscs {
		switch shaper := qdisc.(type) {
		case *netlink.Tbf:
			return "tbf at " + formatBitRate(shaper.Rate)
		case *netlink.Htb:
			return "htb" + formatSoleCeiling(link)
		case *netlink.Hfsc:
			return "hfsc"
		}
	}
	return ""
}

// formatSoleCeiling returns " at RATE" if all leaf classes of htb at link have that ceiling. The packet's class is not known.
func formatSoleCeiling(link netlink.Link) string {
	classes, _ := netlink.ClassList(link, 0) // Without them the shaper has no rate.
	isParent := map[uint32]bool{}
	for _, class := range classes {
		isParent[class.Attrs().Parent] = true
	}
	var ceiling uint64
	for _, class := range classes {
		if leaf, isHTB := class.(*netlink.HtbClass); isHTB && !isParent[leaf.Handle] {
			if ceiling = cmp.Or(ceiling, leaf.Ceil); ceiling != leaf.Ceil {
				return ""
			}
		}
	}
	if ceiling == 0 {
		return ""
	}
	return " at " + formatBitRate(ceiling)
}

func formatBitRate(bytesPerSecond uint64) string {
	rate, prefixes := 8*float64(bytesPerSecond), []string{"", "k", "M", "G", "T"}
	for rate >= 1000 && len(prefixes) > 1 {
		rate, prefixes = rate/1000, prefixes[1:]
	}
	return strconv.FormatFloat(rate, 'g', 4, 64) + " " + prefixes[0] + "bit/s"
}
