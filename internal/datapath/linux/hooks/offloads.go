package hooks

import (
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

const (
	// unevenSegmentationSize is GSO_BY_FRAGS: the buffer is a list of segments of any sizes, which SCTP builds and counts.
	unevenSegmentationSize = 0xFFFF
	// fragmentationOffloadFlag is SKB_GSO_UDP.
	fragmentationOffloadFlag = 1 << 16
	// tcpOffloadFlags are SKB_GSO_TCPV4 and SKB_GSO_TCPV6.
	tcpOffloadFlags = 1<<0 | 1<<4
	// tunnelOffloadFlags are the six from SKB_GSO_GRE to SKB_GSO_UDP_TUNNEL_CSUM.
	tunnelOffloadFlags = 0x3F << 6
)

// readSharedInfo returns the field at offset in the skb_shared_info of buffer, an sk_buff.
func readSharedInfo[Field uint16 | uint32](a assembler, buffer bpf.Value, offset int) bpf.Memory {
	return readKernel[Field](a, readKernel[uint64](a, buffer, a.kernel.head).Add(readKernel[uint32](a, buffer, a.kernel.end)), offset)
}

// countPackets is parser.countSegments for buffer, an sk_buff. With fragmentation offload its segments are the fragments of
// one datagram, which counts once.
func (a assembler) countPackets(p *parser, event bpf.Memory, buffer bpf.Value, bufferLength bpf.Operand, segmentationSize bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.If(segmentationSize.Is(unevenSegmentationSize), func() {
			a.Set(event.Field("SegmentCount"), readSharedInfo[uint16](a, buffer, a.kernel.segmentCount))
			a.Jump(end)
		})
		a.Block(func(segmented bpf.Label) {
			a.JumpIf(segmented, segmentationSize.Is(0), event.Field("Protocol").IsNot(unix.IPPROTO_UDP))
			a.JumpIf(segmented, readSharedInfo[uint32](a, buffer, a.kernel.segmentationType).Mask(fragmentationOffloadFlag).Is(0))
			a.Set(event.Field("SegmentCount"), bpf.Constant(1))
			a.Set(event.Field("HasFragmentationOffload"), bpf.Constant(1))
			a.Jump(end)
		})
		p.countSegments(event, bufferLength, segmentationSize, func(payloadSize bpf.Memory) { a.excludeInnerHeaders(event, buffer, payloadSize) })
	})
	// Each program's parsing ends here.
	a.hideFromVerifier(event)
}

// excludeInnerHeaders lowers payloadSize, that of the parsed packet of event, if buffer has a guest's own tunnel. Each segment
// repeats the headers up to the inner transport header. That of the host's tunnel is the parsed one, and changes nothing.
func (a assembler) excludeInnerHeaders(event bpf.Memory, buffer bpf.Value, payloadSize bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, event.Field("Protocol").Is(unix.IPPROTO_TCP))
		offloadFlags := readSharedInfo[uint32](a, buffer, a.kernel.segmentationType)
		a.JumpIf(end, offloadFlags.Mask(tunnelOffloadFlags).Is(0))
		position := readKernel[uint64](a, buffer, a.kernel.head)
		a.Set(position, position.Add(readKernel[uint16](a, buffer, a.kernel.innerTransportHeader)))
		a.IfElse(offloadFlags.Mask(tcpOffloadFlags).IsNot(0), func() {
			a.Set(position, position.Add(readKernel[uint16](a, position, tcpDataOffsetOffset).BigEndian().ShiftRight(12).ShiftLeft(2)))
		}, func() { a.Set(position, position.Plus(udpHeaderSize)) })
		innerSize := readKernel[uint64](a, buffer, a.kernel.data)
		a.Set(innerSize, innerSize.Add(readKernel[uint32](a, buffer, a.kernel.length)).Subtract(position))
		a.If(innerSize.IsBelow(payloadSize), func() { a.Set(payloadSize, innerSize) })
	})
}

// isOffloaded reports whether the kernel will split the buffer of event, which therefore cannot take a mark.
func isOffloaded(event bpf.Memory) bpf.Condition {
	return event.Field("SegmentCount").Plus(-1).Or(event.Field("HasFragmentationOffload")).IsNot(0)
}
