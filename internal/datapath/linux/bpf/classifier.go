package bpf

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The results of a tc program.
const (
	// Continue leaves the packet to the next program and to the kernel.
	Continue = -1
	// Discard drops the packet.
	Discard = 2
)

// socketBuffer is struct __sk_buff, the context of a tc program.
type socketBuffer struct {
	Length           uint32
	PacketType       uint32
	Mark             uint32
	_                [5]uint32
	Priority         uint32
	IngressIndex     uint32
	InterfaceIndex   uint32
	TCIndex          uint32
	_                [7]uint32
	Data, DataEnd    uint32
	_                [23]uint32
	SegmentationSize uint32
}

// SocketBuffer returns the field of a tc program's context that has name: Length, PacketType, Mark, Priority, IngressIndex, InterfaceIndex,
// TCIndex, Data, DataEnd or SegmentationSize.
func SocketBuffer(name string) Memory { return At[socketBuffer](Context(), 0).Field(name) }

// TunnelKey is struct bpf_tunnel_key. An IPv4 address is the first word of its field, in host byte order. The kernel
// returns the source in Remote and the destination in Local, and takes them in the opposite fields.
type TunnelKey struct {
	Network uint32
	Remote  [4]uint32
	_       [2]uint8
	// Flags is in network byte order.
	Flags uint16
	_     uint32
	Local [4]uint32
}

// Direction is the side of an interface on which a tc program runs.
type Direction uint32

// The directions.
const (
	Ingress Direction = netlink.HANDLE_MIN_INGRESS
	Egress  Direction = netlink.HANDLE_MIN_EGRESS
)

// Attachment is a tc program on an interface.
type Attachment interface {
	// IsAttached reports whether the program still runs there.
	IsAttached() bool
	Close() error
}

// FallbackFilterName is the name of the filters that Attach adds before Linux 6.6.
const FallbackFilterName = "hoptrace"

// Attach runs program before the other ingress programs of an interface, or after its other egress programs. It uses
// tcx, which nobody else can remove and which ends with this process. Linux before 6.6 has only filters.
func Attach(program *ebpf.Program, interfaceIndex int, direction Direction) (Attachment, error) {
	options := link.TCXOptions{Interface: interfaceIndex, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()}
	if direction == Egress {
		options.Attach, options.Anchor = ebpf.AttachTCXEgress, link.Tail()
	}
	attached, err := link.AttachTCX(options)
	if errors.Is(err, ebpf.ErrNotSupported) {
		return AttachFilter(program, interfaceIndex, direction, FilterOptions{Name: FallbackFilterName, Priorities: []uint16{7, 6, 5, 4, 3, 2, 1}})
	}
	return tcxAttachment{attached}, err
}

type tcxAttachment struct{ link.Link }

func (a tcxAttachment) IsAttached() bool {
	info, err := a.Info()
	return err == nil && info.TCX().Ifindex != 0
}

// FilterOptions configures AttachFilter.
type FilterOptions struct {
	// Name identifies the filter that an earlier process left, which is replaced.
	Name string
	// Priorities are tried in order. One that has another filter is skipped.
	Priorities []uint16
	// AllowsSharedBlock lets an ingress program also run on the other interfaces that share the block of filters.
	AllowsSharedBlock bool
}

// blockInterfaceIndex is TCM_IFINDEX_MAGIC_BLOCK, with which the parent of a filter is the index of a shared block.
const blockInterfaceIndex = -1

// AttachFilter runs program as a filter in the clsact qdisc of an interface. It changes no filter with another name.
func AttachFilter(program *ebpf.Program, interfaceIndex int, direction Direction, options FilterOptions) (Attachment, error) {
	qdisc := &netlink.Clsact{QdiscAttrs: makeQdiscAttributes(interfaceIndex)}
	// Replacing fails if the interface has an ingress qdisc, which would run an egress program on ingress.
	if err := netlink.QdiscReplace(qdisc); err != nil && (direction == Egress || !errors.Is(netlink.QdiscAdd(qdisc), unix.EEXIST)) {
		return nil, fmt.Errorf("add a clsact qdisc, which excludes an ingress qdisc: %w", err)
	}
	filter := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: interfaceIndex, Parent: uint32(direction), Handle: 1, Protocol: unix.ETH_P_ALL},
		Fd:          program.FD(), Name: options.Name, DirectAction: true,
	}
	if options.AllowsSharedBlock && direction == Ingress {
		if err := selectSharedBlock(filter); err != nil {
			return nil, err
		}
	}
	if err := installFilter(filter, options.Priorities); err != nil {
		return nil, err
	}
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	programID, _ := info.ID() // Every kernel with the clsact qdisc and ring buffers has program IDs.
	return filterAttachment{filter, int(programID)}, nil
}

// selectSharedBlock moves filter, an ingress filter, to the shared block of its interface, if that has one.
func selectSharedBlock(filter *netlink.BpfFilter) error {
	qdiscs, err := netlink.QdiscList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: filter.LinkIndex}})
	if err != nil {
		return fmt.Errorf("list the qdiscs: %w", err)
	}
	for _, listed := range qdiscs {
		if block := listed.Attrs().IngressBlock; block != nil && *block != 0 {
			filter.LinkIndex, filter.Parent = blockInterfaceIndex, *block
		}
	}
	return nil
}

// RemoveIngressFilters deletes the eBPF filters with one of names from the ingress of an interface, or from its shared block.
func RemoveIngressFilters(interfaceIndex int, names ...string) error {
	filter := &netlink.BpfFilter{FilterAttrs: netlink.FilterAttrs{LinkIndex: interfaceIndex, Parent: uint32(Ingress), Protocol: unix.ETH_P_ALL}}
	if err := selectSharedBlock(filter); err != nil {
		return err
	}
	existing, err := listSiblings(filter)
	if err != nil {
		return fmt.Errorf("list the tc filters: %w", err)
	}
	for _, other := range existing {
		if attached, isProgram := other.(*netlink.BpfFilter); isProgram && slices.Contains(names, attached.Name) {
			filter.Priority, filter.Handle = attached.Priority, attached.Handle
			err = errors.Join(err, netlink.FilterDel(filter))
		}
	}
	return err
}

// installFilter replaces the filter that has the name of filter, or else adds filter with the first free one of priorities.
func installFilter(filter *netlink.BpfFilter, priorities []uint16) error {
	existing, err := listSiblings(filter)
	if err != nil {
		return fmt.Errorf("list the tc filters: %w", err)
	}
	for _, other := range existing {
		if earlier, isProgram := other.(*netlink.BpfFilter); isProgram && earlier.Name == filter.Name {
			filter.Priority, filter.Handle = earlier.Priority, earlier.Handle
			return netlink.FilterReplace(filter)
		}
	}
	err = unix.EEXIST
	for _, filter.Priority = range priorities {
		if slices.ContainsFunc(existing, func(other netlink.Filter) bool { return other.Attrs().Priority == filter.Priority }) {
			continue
		}
		// The listing omits a classifier without rules, which still excludes those of another kind.
		if err = netlink.FilterAdd(filter); !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("add a tc filter with one of the priorities %v: %w", priorities, err)
	}
	return nil
}

// listSiblings returns the filters that have the interface and the parent of filter.
func listSiblings(filter *netlink.BpfFilter) ([]netlink.Filter, error) {
	return netlink.FilterList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: filter.LinkIndex}}, filter.Parent)
}

type filterAttachment struct {
	filter    *netlink.BpfFilter
	programID int
}

func (a filterAttachment) IsAttached() bool {
	filters, err := listSiblings(a.filter)
	return err == nil && slices.ContainsFunc(filters, func(filter netlink.Filter) bool {
		attached, isProgram := filter.(*netlink.BpfFilter)
		return isProgram && attached.Id == a.programID
	})
}

// Close also deletes a clsact qdisc that it leaves empty, which would block an ingress rate limit.
func (a filterAttachment) Close() error {
	if !a.IsAttached() {
		return nil
	}
	if err := netlink.FilterDel(a.filter); err != nil || a.filter.LinkIndex == blockInterfaceIndex {
		return err
	}
	_, err := removeClsact(a.filter.LinkIndex)
	return err
}
