package hooks

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// A tracepoint can read only the linear part of a packet. bpf_skb_pull_data could extend that, but it changes the layout of the
// buffer, on which the kernel may depend. The egress program therefore leaves a copy of the first bytes for the tracepoints.

// maxHeaderCopySize covers two IPv6 headers, 100 bytes of Geneve options and the bytes of a fingerprint.
const maxHeaderCopySize = 256

// headerCopyKey identifies a packet between the egress program and the driver.
type headerCopyKey struct {
	// Head is the address of its linear part.
	Head, Length uint64
}

type headerCopy struct {
	// Size is the number of valid Bytes. It becomes 0 when a tracepoint reads them, because a later packet may have the same key.
	Size  uint64
	Bytes [maxHeaderCopySize]byte
}

func (a assembler) makeHeaderCopyKey(buffer bpf.Value) bpf.Memory {
	key := bpf.Declare[headerCopyKey](a.Builder)
	a.Set(key.Field("Head"), readKernel[uint64](a, buffer, a.kernel.head))
	a.Set(key.Field("Length"), readKernel[uint32](a, buffer, a.kernel.length))
	return key
}

// copyPagedHeaders stores a headerCopy for the packet of event, which p, the parser of a tc program, has parsed last, if its
// linear part lacks bytes that setFingerprint reads. A segmentation buffer has its headers there, and needs no other bytes.
func (a assembler) copyPagedHeaders(p *parser, event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		length, linearSize := bpf.SocketBuffer("Length"), bpf.SocketBuffer("DataEnd").Subtract(bpf.SocketBuffer("Data"))
		a.JumpIf(end, bpf.SocketBuffer("SegmentationSize").IsNot(0), bpf.Not(length.IsAbove(linearSize)), bpf.Not(p.offset.Plus(fingerprint.PayloadSize).IsAbove(linearSize)))
		tcpHeaderEnd := p.offset.Add(event.Field("HeaderSize")).Subtract(event.Field("NetworkHeaderSize"))
		a.JumpIf(end, bpf.All(event.Field("Protocol").Is(unix.IPPROTO_TCP), event.Field("FragmentOffset").Is(0), bpf.Not(tcpHeaderEnd.IsAbove(linearSize))))
		// The stack has no room for the copy.
		copied := bpf.As[headerCopy](bpf.LookupNumber[optionBuffer](a.Builder, a.tables.options, bpf.Constant(0), end), 0)
		size := copied.Field("Size")
		a.Set(size, length)
		a.If(size.IsAbove(bpf.Constant(maxHeaderCopySize)), func() { a.Set(size, bpf.Constant(maxHeaderCopySize)) })
		// The mask shows the bounds to the verifier.
		a.JumpIf(end, a.Call(asm.FnSkbLoadBytes, bpf.Context(), bpf.Constant(0), copied.Field("Bytes").Address(), size.Plus(-1).Mask(maxHeaderCopySize-1).Plus(1)).IsNot(0))
		a.Run(asm.FnMapUpdateElem, bpf.Map(a.tables.headerCopies), a.makeHeaderCopyKey(bpf.Context()).Address(), copied.Address(), bpf.Constant(uint64(ebpf.UpdateAny)))
	})
}

// newTracepointParser returns a parser for the tracepoint's packet, whose linear part is the linearSize bytes at data. It reads
// the later bytes from the headerCopy, if there is one.
func (a assembler) newTracepointParser(data, linearSize bpf.Value, failure bpf.Label) *parser {
	type region struct{ Start, Size uint64 }
	readable := bpf.Declare[region](a.Builder)
	start, size := readable.Field("Start"), readable.Field("Size")
	a.Set(start, data)
	a.Set(size, linearSize)
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, getBufferField[uint32](a.kernel.pagedLength).Is(0), readSharedInfo[uint16](a, getArgument(0).Value, a.kernel.segmentationSize).IsNot(0))
		copied := bpf.Lookup[headerCopy](a.Builder, a.tables.headerCopies, a.makeHeaderCopyKey(getArgument(0).Value), end)
		copiedSize := a.Exchange(copied.Field("Size"), bpf.Constant(0))
		a.JumpIf(end, bpf.Not(copiedSize.IsAbove(size)))
		// The egress program and later filters may have written to the linear part.
		a.Run(asm.FnProbeReadKernel, copied.Field("Bytes").Address(), size.Mask(maxHeaderCopySize-1), start)
		a.Set(start, copied.Field("Bytes").Address())
		a.Set(size, copiedSize)
	})
	a.hideFromVerifier(readable)
	return a.newMemoryParser(start.Value, size.Value, failure)
}
