package hooks

import (
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// fragmentationOffloadFlag is SKB_GSO_UDP.
const fragmentationOffloadFlag = 1 << 16

// readSharedInfo returns the field at offset in the skb_shared_info of buffer, an sk_buff.
func readSharedInfo[Field uint16 | uint32](a assembler, buffer bpf.Value, offset int) bpf.Memory {
	return readKernel[Field](a, readKernel[uint64](a, buffer, a.kernel.head).Add(readKernel[uint32](a, buffer, a.kernel.end)), offset)
}

// countPackets is parser.countSegments for buffer, an sk_buff. With fragmentation offload its segments are the fragments of
// one datagram, which counts once.
func (a assembler) countPackets(p *parser, event bpf.Memory, buffer bpf.Value, bufferLength bpf.Operand, segmentationSize bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.Block(func(segmented bpf.Label) {
			a.JumpIf(segmented, segmentationSize.Is(0), event.Field("Protocol").IsNot(unix.IPPROTO_UDP))
			a.JumpIf(segmented, readSharedInfo[uint32](a, buffer, a.kernel.segmentationType).Mask(fragmentationOffloadFlag).Is(0))
			a.Set(event.Field("SegmentCount"), bpf.Constant(1))
			a.Set(event.Field("HasFragmentationOffload"), bpf.Constant(1))
			a.Jump(end)
		})
		p.countSegments(event, bufferLength, segmentationSize)
	})
}

// isOffloaded reports whether the kernel will split the buffer of event, which therefore cannot take a mark.
func isOffloaded(event bpf.Memory) bpf.Condition {
	return event.Field("SegmentCount").Plus(-1).Or(event.Field("HasFragmentationOffload")).IsNot(0)
}
