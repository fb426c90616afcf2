package hooks

import (
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// buildUnderlayIngress is the program for packets from other switches, before the kernel removes their tunnel header.
// The mark's option stays in the header, where it keeps receive offload from merging the packet with its neighbours.
func (a assembler) buildUnderlayIngress() {
	a.Block(func(done bpf.Label) {
		a.skipUntracedPacket(done)
		event, p := bpf.DeclareZero[Event](a.Builder), newClassifierParser(a.Builder, done)
		headerOffset, optionOffset := p.parseTunnel(event, "Source")
		a.JumpIf(done, bpf.All(optionOffset.Is(0), a.getScopeUseCount(event.Field("Network")).Is(0)))
		p.parseFrame(event)
		p.countSegments(event, bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"))
		a.If(optionOffset.IsNot(0), func() {
			p.read(event.Field("Mark"), optionOffset.Plus(optionHeaderSize))
			p.read(event.Field("FirstOption"), headerOffset.Plus(tunnelHeaderSize))
			a.Set(event.Field("InterfaceIndex"), bpf.SocketBuffer("InterfaceIndex"))
			a.setTime(event)
			a.Block(func(corrupt bpf.Label) {
				a.validateMark(event.Field("Mark"), corrupt)
				a.followArrival(event)
				a.Jump(done)
			})
			a.reportEvent(event, Arrived)
		})
		a.countFlow(event)
		a.countOnTunnel(event)
	})
	a.Return(bpf.Continue)
}

// skipUntracedPacket jumps to skip for the common packets that are of no tunnel, or that have no room for a mark and
// whose network has no counter. It spares them the parser, and leaves any unusual header to it.
func (a assembler) skipUntracedPacket(skip bpf.Label) {
	const ethernetSize, ipv4Size, ipv6Size, plainIPv4 = 14, 20, 40, 0x45
	a.Block(func(unknown bpf.Label) {
		data := a.Save(bpf.SocketBuffer("Data"))
		a.JumpIf(unknown, data.Plus(ethernetSize+ipv6Size+udpHeaderSize+tunnelHeaderSize).IsAbove(bpf.SocketBuffer("DataEnd")))
		etherType, ipv4, ipv6 := bpf.At[ethernetHeader](data, 0).Field("Type").BigEndian(), bpf.At[ipv4Header](data, ethernetSize), bpf.At[ipv6Header](data, ethernetSize)
		checkUDP := func(offset int) {
			port, header := bpf.At[transportHeader](data, offset).Field("DestinationPort").BigEndian(), bpf.At[tunnelHeader](data, offset+udpHeaderSize)
			a.JumpIf(unknown, bpf.All(port.Is(GenevePort), header.Field("OptionWordCount").Mask(0x3F).IsAbove(bpf.Constant(markOptionSize/4-1))))
			a.JumpIf(skip, bpf.All(port.IsNot(GenevePort), port.IsNot(vxlanPort)), a.getScopeUseCount(header.Field("Network").BigEndian().ShiftRight(8)).Is(0))
		}
		a.If(bpf.All(etherType.Is(unix.ETH_P_IP), ipv4.Field("VersionAndSize").Is(plainIPv4)), func() {
			a.JumpIf(skip, ipv4.Field("Protocol").IsNot(unix.IPPROTO_UDP))
			checkUDP(ethernetSize + ipv4Size)
		})
		a.If(bpf.All(etherType.Is(unix.ETH_P_IPV6), ipv6.Field("Protocol").Is(unix.IPPROTO_UDP)), func() { checkUDP(ethernetSize + ipv6Size) })
	})
}

// followArrival reports a packet with a valid mark, and opens its slot. A probe ends here, because the datapath would
// create connection state for it. It is no packet of the flow, so it is not counted.
func (a assembler) followArrival(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.Block(func(unfollowed bpf.Label) {
			bpf.Lookup[uint32](a.Builder, a.tables.peers, event.Field("Peer"), unfollowed)
			a.If(bpf.As[encodedMark](event.Field("Mark"), 0).Field("Flags").Mask(probeFlag).IsNot(0), func() {
				a.reportEvent(event, Unfollowed)
				a.Return(bpf.Discard)
			})
			a.JumpIf(unfollowed, a.isFollowed(bpf.SocketBuffer("Mark").Value))
			a.openSlot(event)
			a.startFlowCounter(event)
			a.countFlow(event)
			a.reportEvent(event, Arrived)
			a.Jump(end)
		})
		a.countFlow(event)
		a.reportEvent(event, Unfollowed)
	})
}
