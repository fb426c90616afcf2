package hooks

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// discardMTUProbeError ends the program for the ICMP error "fragmentation needed" about a request of package pathmtu. The kernel gives
// that to each raw ICMP socket of the host, which then lowers the MTU of the route. A tunnel would then drop the packets that
// the underlay had been fragmenting. Such a request goes from this host to a peer, and has a fixed identification and checksum.
func (a assembler) discardMTUProbeError() {
	const fragmentationNeeded = 3<<8 | 4
	type errorMessage struct {
		Error   transportHeader
		Quoted  ipv4Header
		Request transportHeader
	}
	a.Block(func(end bpf.Label) {
		frame := a.peekInPlace(bpf.Constant(0), ethernetHeaderSize+ipv4HeaderSize, end)
		header := bpf.As[ipv4Header](frame, ethernetHeaderSize)
		a.JumpIf(end, header.Field("Protocol").IsNot(unix.IPPROTO_ICMP), bpf.As[ethernetHeader](frame, 0).Field("Type").BigEndian().IsNot(unix.ETH_P_IP),
			header.Field("VersionAndSize").IsNot(plainIPv4), header.Field("Fragment").BigEndian().Mask(fragmentOffsetMask).IsNot(0))
		recipient := a.Save(header.Field("Destination"))
		message := bpf.Declare[errorMessage](a.Builder)
		a.JumpIf(end, a.Call(asm.FnSkbLoadBytes, bpf.Context(), bpf.Constant(ethernetHeaderSize+ipv4HeaderSize), message.Address(), bpf.Constant(message.Size())).IsNot(0))
		quoted, request := message.Field("Quoted"), message.Field("Request")
		a.JumpIf(end, bpf.As[uint16](message, 0).BigEndian().IsNot(fragmentationNeeded), quoted.Field("VersionAndSize").IsNot(plainIPv4),
			quoted.Field("Protocol").IsNot(unix.IPPROTO_ICMP), quoted.Field("Identification").BigEndian().IsNot(pathmtu.RequestIdentification),
			bpf.As[uint8](request, 0).IsNot(echoRequestType), bpf.As[uint16](request, 2).BigEndian().IsNot(pathmtu.RequestChecksum),
			quoted.Field("Source").DiffersFrom(recipient))
		address := bpf.DeclareZero[Address](a.Builder)
		setMappedAddress(a.Builder, address, quoted.Field("Source"))
		a.requireLocalAddress(address, end)
		setMappedAddress(a.Builder, address, quoted.Field("Destination"))
		bpf.Lookup[peer](a.Builder, a.tables.peers, address, end)
		a.Return(bpf.Discard)
	})
}
