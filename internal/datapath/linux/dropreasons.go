package linux

import (
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The reasons of Open vSwitch are those of enum ovs_drop_reason, which has had these numbers since Linux 6.6.
const (
	unspecifiedReason       = "NOT_SPECIFIED"
	netfilterReason         = "NETFILTER_DROP"
	backlogReason           = "CPU_BACKLOG"
	noTargetReason          = "NO_TX_TARGET"
	noSocketReason          = "NO_SOCKET"
	otherHostReason         = "OTHERHOST"
	reassemblyTimeoutReason = "FRAG_REASM_TIMEOUT"
	meterReason             = "OPENVSWITCH_5"
	lastActionReason        = "OPENVSWITCH_1"
	explicitDropReason      = "OPENVSWITCH_3"
)

// dropReasons translates the kernel's reasons. Any other, such as that of a socket's queue or of a capture, does not prove
// that the switch dropped the packet.
var dropReasons = func() map[string]pb.DropReason {
	reasons := map[string]pb.DropReason{}
	for reason, names := range map[pb.DropReason][]string{
		pb.DropReason_unknown: {
			unspecifiedReason, "NOMEM", "TAP_FILTER", "TAP_TXFILTER", lastActionReason, "OPENVSWITCH_2", explicitDropReason, "OPENVSWITCH_4", "OPENVSWITCH_6", "OPENVSWITCH_7",
			"IP_LOCALNET", "IP_INVALID_DEST", "FQ_HORIZON_LIMIT", "RECURSION_LIMIT", "IPV6DISABLED", "UNICAST_IN_L2_MULTICAST",
			"SKB_GSO_SEG", "SKB_UCOPY_FAULT", "DEV_HDR", "NEIGH_HH_FILLFAIL", "QUEUE_PURGE",
		},
		pb.DropReason_rate_limit:          {meterReason},
		pb.DropReason_spoof_check:         {"MAC_INVALID_SOURCE"},
		pb.DropReason_no_route:            {"IP_INNOROUTES", "IP_OUTNOROUTES", "IP_INADDRERRORS"},
		pb.DropReason_no_neighbor:         {"NEIGH_CREATEFAIL", hooks.NeighborFailureReason, "NEIGH_QUEUEFULL", "NEIGH_DEAD"},
		pb.DropReason_ttl_expired:         {"OPENVSWITCH_11"},
		pb.DropReason_mtu_exceeded:        {"PKT_TOO_BIG"},
		pb.DropReason_malformed:           {"IP_INHDR", "PKT_TOO_SMALL", "HDR_TRUNC", "IPV6_BAD_EXTHDR", "IPV6_TOO_MANY_EXTHDRS", "SKB_BAD_GSO"},
		pb.DropReason_tunnel_error:        {"TUNNEL_TXINFO", "IP_TUNNEL_ECN", "VXLAN_INVALID_HDR", "VXLAN_VNI_NOT_FOUND"},
		pb.DropReason_port_down:           {"DEV_READY"},
		pb.DropReason_queue_full:          append([]string{backlogReason}, hooks.QueueReasonNames...),
		pb.DropReason_netfilter:           {netfilterReason},
		pb.DropReason_connection_tracking: {"OPENVSWITCH_10"},
		pb.DropReason_bad_checksum:        {"IP_CSUM", "UDP_CSUM", "SKB_CSUM"},
		pb.DropReason_reverse_path:        {"IP_RPFILTER"},
		pb.DropReason_invalid_source:      {"IP_INVALID_SOURCE", "IP_LOCAL_SOURCE"},
		pb.DropReason_forwarding_database: {noTargetReason, "VXLAN_NO_REMOTE", "VXLAN_ENTRY_EXISTS", "LOCAL_MAC"},
		pb.DropReason_port_not_forwarding: {"BRIDGE_INGRESS_STP_STATE"},
		pb.DropReason_other_mac_address:   {otherHostReason},
		pb.DropReason_taken_by_host:       {noSocketReason, "IP_NOPROTO"},
		pb.DropReason_tc_filter:           {"TC_INGRESS", "TC_EGRESS", "TC_COOKIE_ERROR", "TC_CHAIN_NOTFOUND", "TC_RECLASSIFY_LOOP"},
		pb.DropReason_ipsec_policy:        {"XFRM_POLICY"},
	} {
		for _, name := range names {
			reasons[name] = reason
		}
	}
	return reasons
}()

// isDiscardedCopy reports whether event, a drop of v for the kernel's reason name, may only be that of a copy which the host's
// own stack or a capture got beside the forwarded one.
func (d *datapath) isDiscardedCopy(v *visit, event *hooks.Event, name string) bool {
	switch dropReasons[name] {
	case pb.DropReason_other_mac_address:
		return !isOnlyReceiver(int(event.InterfaceIndex))
	case pb.DropReason_taken_by_host:
		return event.HasOtherHeader == 0 && (!getDestinationAddress(&v.arrival).isUnicast() || v.packet.Flow.Destination.IsMulticast())
	}
	return event.IsIgnoredFrame != 0
}

// isHostStackReason reports whether name is a reason with which the host's own stack discards a frame that it is not meant to forward.
func isHostStackReason(name string) bool {
	return name == otherHostReason || dropReasons[name] == pb.DropReason_taken_by_host
}

// mayBeSwitchReason reports whether the drop history must look at drops with the reason name. It omits only those of sockets and of
// the protocols above IP, so a reason that a later kernel adds gives a gap.
func mayBeSwitchReason(name string) bool {
	return !slices.ContainsFunc([]string{
		"TCP_", "SOCKET_", "UNIX_", "PACKET_SOCK_", "ICMP_", "IPV6_NDISC_", "PROTO_MEM", "INVALID_PROTO", "UNHANDLED_PROTO", "BPF_CGROUP_", "DUP_FRAG", "SKB_CONSUMED",
	}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
