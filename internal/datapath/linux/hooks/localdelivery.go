package hooks

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// fibLookup is struct bpf_fib_lookup.
type fibLookup struct {
	Family, Protocol    uint8
	_                   [3]uint16
	InterfaceIndex, _   uint32
	Source, Destination Address
	_                   [16]byte
}

// These results of bpf_fib_lookup mean that the host does not route the packet to another.
const fibNotForwarded, fibForwardingDisabled = 4, 5

// requireLocalAddress jumps to other unless the host had address at the last call of SetLocalAddresses.
func (a assembler) requireLocalAddress(address bpf.Memory, other bpf.Label) {
	a.Block(func(bpf.Label) { bpf.Lookup[uint32](a.Builder, a.tables.localAddresses, address, other) })
}

// requireLocalDelivery jumps to other unless the arriving tunnel packet of event ends at this host. It asks the current routes, because
// tables.localAddresses is not updated while the agent is paused or stopped. It overwrites tables.options.
func (a assembler) requireLocalDelivery(event bpf.Memory, other bpf.Label) {
	a.Block(func(bpf.Label) {
		// A bridge may pass on a frame for another MAC address.
		a.If(bpf.SocketBuffer("PacketType").IsNot(unix.PACKET_HOST), func() { a.requireLocalAddress(event.Field("OuterDestination"), other) })
		query := bpf.LookupNumber[fibLookup](a.Builder, a.tables.options, bpf.Constant(0), other)
		a.Clear(query)
		a.Set(query.Field("Protocol"), bpf.Constant(unix.IPPROTO_UDP))
		a.Set(query.Field("InterfaceIndex"), bpf.SocketBuffer("InterfaceIndex"))
		a.IfElse(event.Field("OuterVersion").Is(4), func() {
			a.Set(query.Field("Family"), bpf.Constant(unix.AF_INET))
			a.Set(bpf.As[uint32](query.Field("Source"), 0), bpf.As[uint32](event.Field("Peer"), 12))
			a.Set(bpf.As[uint32](query.Field("Destination"), 0), bpf.As[uint32](event.Field("OuterDestination"), 12))
		}, func() {
			a.Set(query.Field("Family"), bpf.Constant(unix.AF_INET6))
			a.Copy(query.Field("Source"), event.Field("Peer"))
			a.Copy(query.Field("Destination"), event.Field("OuterDestination"))
		})
		result := a.Call(asm.FnFibLookup, bpf.Context(), query.Address(), bpf.Constant(query.Size()), bpf.Constant(0))
		a.JumpIf(other, bpf.All(result.IsNot(fibNotForwarded), result.IsNot(fibForwardingDisabled)))
	})
}

// skipTransitPacket jumps to transit if source, the outer source address of a leaving tunnel packet, is that of another switch.
func (a assembler) skipTransitPacket(source bpf.Memory, transit bpf.Label) {
	a.Block(func(own bpf.Label) {
		bpf.Lookup[peer](a.Builder, a.tables.peers, source, own)
		a.requireLocalAddress(source, transit)
	})
}
