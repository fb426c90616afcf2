package hooks

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// ErrUnsupportedKernel is returned by Load for a kernel that lacks what the programs need.
var ErrUnsupportedKernel = errors.New("this kernel is not supported")

// kernelLayout is what the programs need to know of the running kernel's types.
type kernelLayout struct {
	// These are offsets in struct sk_buff.
	socketMark, tcIndex, device, length, pagedLength, head, data, tail, end, networkHeader, innerTransportHeader, connection, inputIndex, route int
	checksumStart, checksumOffset                                                                                                               int
	// macHeader is another. overwrittenReason is that of a qdisc's drop reason if segmentation writes there, and is 0 otherwise.
	macHeader, overwrittenReason int
	// connectionZone is an offset in struct nf_conn, or 0 if the kernel has no zones.
	connectionZone int
	// These are offsets in struct dst_entry.
	routeError, routeFlags int
	// These are offsets in struct skb_shared_info, net_device and net.
	segmentationSize, segmentationType, segmentCount, deviceIndex, deviceState, deviceMTU, deviceNamespace, namespaceCookie int
	drops                                                                                                                   dropLayout
	flags                                                                                                                   bufferFlags
	// reasonNames and subsystemNames are the enumerators of drop reasons without their prefixes. Their numbers change
	// between versions.
	reasonNames, subsystemNames map[uint32]string
}

func loadKernelLayout() (*kernelLayout, error) {
	types, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, fmt.Errorf("read the kernel's BTF, which requires CONFIG_DEBUG_INFO_BTF: %w", err)
	}
	if err := checkTunnelFlags(types); err != nil {
		return nil, err
	}
	findStruct := func(typeName string) *btf.Struct {
		structure := new(btf.Struct)
		typeError := types.TypeByName(typeName, &structure)
		err = errors.Join(err, typeError)
		return structure
	}
	findOffset := func(typeName, fieldName string) int {
		offset, found := findMember(findStruct(typeName).Members, fieldName)
		if !found {
			err = errors.Join(err, fmt.Errorf("the kernel's struct %s has no field %s", typeName, fieldName))
		}
		return offset
	}
	k := &kernelLayout{
		socketMark: findOffset("sk_buff", "mark"), device: findOffset("sk_buff", "dev"), length: findOffset("sk_buff", "len"),
		pagedLength: findOffset("sk_buff", "data_len"), head: findOffset("sk_buff", "head"), data: findOffset("sk_buff", "data"),
		tail: findOffset("sk_buff", "tail"), end: findOffset("sk_buff", "end"), networkHeader: findOffset("sk_buff", "network_header"),
		connection: findOffset("sk_buff", "_nfct"), inputIndex: findOffset("sk_buff", "skb_iif"), innerTransportHeader: findOffset("sk_buff", "inner_transport_header"),
		segmentationSize: findOffset("skb_shared_info", "gso_size"), segmentationType: findOffset("skb_shared_info", "gso_type"), segmentCount: findOffset("skb_shared_info", "gso_segs"),
		deviceIndex: findOffset("net_device", "ifindex"), deviceNamespace: findOffset("net_device", "nd_net"),
		deviceState: findOffset("net_device", "state"), namespaceCookie: findOffset("net", "net_cookie"),
		route: findOffset("sk_buff", "_skb_refdst"), routeError: findOffset("dst_entry", "error"), routeFlags: findOffset("dst_entry", "flags"),
		checksumStart: findOffset("sk_buff", "csum_start"), checksumOffset: findOffset("sk_buff", "csum_offset"),
		deviceMTU: findOffset("net_device", "mtu"), tcIndex: findOffset("sk_buff", "tc_index"),
		reasonNames:    listEnumerators(types, "skb_drop_reason", "SKB_DROP_REASON_"),
		subsystemNames: listEnumerators(types, "skb_drop_reason_subsys", "SKB_DROP_REASON_SUBSYS_"),
	}
	k.flags, k.macHeader = findBufferFlags(findStruct("sk_buff").Members), findOffset("sk_buff", "mac_header")
	tunnelInfo := findOffset("metadata_dst", "u")
	k.drops = dropLayout{
		etherType: findOffset("sk_buff", "protocol"), routeDevice: findOffset("dst_entry", "dev"), chain: findOffset("skb_shared_info", "frag_list"), next: findOffset("sk_buff", "next"),
		tunnelID:          tunnelInfo + findOffset("ip_tunnel_info", "key") + findOffset("ip_tunnel_key", "tun_id"),
		tunnelOptionsSize: tunnelInfo + findOffset("ip_tunnel_info", "options_len"), tunnelOptions: tunnelInfo + int(findStruct("ip_tunnel_info").Size),
	}
	if connection := new(btf.Struct); types.TypeByName("nf_conn", &connection) == nil {
		k.connectionZone, _ = findMember(connection.Members, "zone")
	}
	// This is SKB_GSO_CB_OFFSET.
	const segmentationStateOffset = 32
	if state := new(btf.Struct); types.TypeByName("tc_skb_cb", &state) == nil {
		if offset, _ := findMember(state.Members, "drop_reason"); offset == segmentationStateOffset {
			k.overwrittenReason = findOffset("sk_buff", "cb") + offset
		}
	}
	return k, err
}

// findReason returns the number of the drop reason with name, or 0.
func (k *kernelLayout) findReason(name string) uint32 {
	for reason, listedName := range k.reasonNames {
		if listedName == name {
			return reason
		}
	}
	return 0
}

// checkTunnelFlags refuses a kernel on which bpf_skb_get_tunnel_key would fail for each packet, which the verifier does not
// check. Distributions backport the flag, so the kernel's version does not tell.
func checkTunnelFlags(types *btf.Spec) error {
	const flagName = "BPF_F_TUNINFO_FLAGS"
	for listed, err := range types.All() {
		if err != nil {
			return fmt.Errorf("read the kernel's BTF: %w", err)
		}
		enumeration, isEnumeration := listed.(*btf.Enum)
		if isEnumeration && slices.ContainsFunc(enumeration.Values, func(value btf.EnumValue) bool { return value.Name == flagName }) {
			return nil
		}
	}
	return fmt.Errorf("the kernel lacks %s, so no packet could leave with its mark; expected Linux 6.1 or later", flagName)
}

// findMember returns the offset of the member with name in bytes. It searches anonymous structs and unions too.
func findMember(members []btf.Member, name string) (offset int, found bool) {
	bitOffset, found := findMemberBits(members, name)
	return int(bitOffset.Bytes()), found
}

// findMemberBits is findMember in bits.
func findMemberBits(members []btf.Member, name string) (offset btf.Bits, found bool) {
	for _, member := range members {
		var nested []btf.Member
		switch composite := member.Type.(type) {
		case *btf.Struct:
			nested = composite.Members
		case *btf.Union:
			nested = composite.Members
		}
		if nestedOffset, found := findMemberBits(nested, name); member.Name == name || (member.Name == "" && found) {
			return member.Offset + nestedOffset, true
		}
	}
	return 0, false
}

// listEnumerators returns no names if the kernel lacks the type.
func listEnumerators(types *btf.Spec, typeName, prefix string) map[uint32]string {
	names := map[uint32]string{}
	var enumeration *btf.Enum
	if types.TypeByName(typeName, &enumeration) == nil {
		for _, value := range enumeration.Values {
			names[uint32(value.Value)] = strings.TrimPrefix(value.Name, prefix)
		}
	}
	return names
}

// isEgressReason reports whether name is a reason with which an egress filter or a qdisc drops a packet.
func isEgressReason(name string) bool {
	prefix, _, _ := strings.Cut(name, "_")
	return name == "TC_EGRESS" || slices.Contains([]string{"QDISC", "FQ", "CAKE"}, prefix)
}

// IsFilterReason reports whether name is a reason with which a copy is dropped before its event Queued.
func IsFilterReason(name string) bool { return name == "NETFILTER_DROP" || name == "TC_INGRESS" }

// isIgnoredFrameReason reports whether name is a reason of Event.IsIgnoredFrame.
func isIgnoredFrameReason(name string) bool {
	return name == "OTHERHOST" || name == "PACKET_SOCK_ERROR"
}

// subsystemShift is the position of the subsystem in a drop reason.
const subsystemShift = 16

// GetReasonName returns the kernel's name of Event.Reason, such as "QDISC_DROP". The reason of a subsystem is that
// subsystem's name and the reason's number, such as "OPENVSWITCH_1".
func (h *Hooks) GetReasonName(reason uint32) string {
	if subsystem := reason >> subsystemShift; subsystem != 0 {
		return fmt.Sprintf("%s_%d", h.kernel.subsystemNames[subsystem], uint16(reason))
	}
	return h.kernel.reasonNames[reason]
}

// HasSwitchDropReasons reports whether the kernel gives the reasons of Open vSwitch.
func (h *Hooks) HasSwitchDropReasons() bool {
	return slices.Contains(slices.Collect(maps.Values(h.kernel.subsystemNames)), "OPENVSWITCH")
}

func readNamespaceCookie() (uint64, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	return unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
}
