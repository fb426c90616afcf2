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
	_                uint32
	Mark             uint32
	_                [7]uint32
	InterfaceIndex   uint32
	_                [8]uint32
	Data, DataEnd    uint32
	_                [23]uint32
	SegmentationSize uint32
}

// SocketBuffer returns the field of a tc program's context that has name: Length, Mark, InterfaceIndex, Data, DataEnd
// or SegmentationSize.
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

// Attach runs program before the other ingress programs of an interface, or after its other egress programs. It uses
// tcx, which nobody else can remove and which ends with this process. Linux before 6.6 has only filters.
func Attach(program *ebpf.Program, interfaceIndex int, direction Direction) (Attachment, error) {
	// The filter's priority is unusual, because filters of different kinds cannot share one.
	const filterPriority = 7
	options := link.TCXOptions{Interface: interfaceIndex, Program: program, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()}
	if direction == Egress {
		options.Attach, options.Anchor = ebpf.AttachTCXEgress, link.Tail()
	}
	attached, err := link.AttachTCX(options)
	if errors.Is(err, ebpf.ErrNotSupported) {
		return AttachFilter(program, interfaceIndex, direction, filterPriority)
	}
	return tcxAttachment{attached}, err
}

type tcxAttachment struct{ link.Link }

func (a tcxAttachment) IsAttached() bool {
	info, err := a.Info()
	return err == nil && info.TCX().Ifindex != 0
}

// AttachFilter runs program as the filter with priority in the clsact qdisc of an interface. It replaces the filter
// that an earlier process left there.
func AttachFilter(program *ebpf.Program, interfaceIndex int, direction Direction, priority uint16) (Attachment, error) {
	const name = "hoptrace"
	qdisc := &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: interfaceIndex, Handle: netlink.MakeHandle(0xFFFF, 0), Parent: netlink.HANDLE_CLSACT}}
	// Replacing fails if the interface has an ingress qdisc, which would run an egress program on ingress.
	if err := netlink.QdiscReplace(qdisc); err != nil && (direction == Egress || !errors.Is(netlink.QdiscAdd(qdisc), unix.EEXIST)) {
		return nil, fmt.Errorf("add a clsact qdisc, which excludes an ingress qdisc: %w", err)
	}
	filter := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: interfaceIndex, Parent: uint32(direction), Handle: 1, Priority: priority, Protocol: unix.ETH_P_ALL},
		Fd:          program.FD(), Name: name, DirectAction: true,
	}
	if err := netlink.FilterReplace(filter); err != nil {
		return nil, fmt.Errorf("add a tc filter with priority %d: %w", priority, err)
	}
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	programID, _ := info.ID() // Every kernel with the clsact qdisc and ring buffers has program IDs.
	return filterAttachment{filter, int(programID)}, nil
}

type filterAttachment struct {
	filter    *netlink.BpfFilter
	programID int
}

func (a filterAttachment) IsAttached() bool {
	filters, err := netlink.FilterList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: a.filter.LinkIndex}}, a.filter.Parent)
	return err == nil && slices.ContainsFunc(filters, func(filter netlink.Filter) bool {
		attached, isProgram := filter.(*netlink.BpfFilter)
		return isProgram && attached.Id == a.programID
	})
}

func (a filterAttachment) Close() error {
	if !a.IsAttached() {
		return nil
	}
	return netlink.FilterDel(a.filter)
}
