package hooks

import (
	"sync/atomic"

	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// No helper segments a buffer. The egress program of the Underlay therefore redirects it to a Splitter, below which a
// SplitterOutput redirects each segment back. That is synchronous, so no packet overtakes another. Each segment takes an entry
// of the Underlay's qdisc, so the Splitter returns the buffer whole unless that has room.

const (
	// maxTransmitQueueCount bounds the transmit queues of an Underlay whose buffers are split.
	maxTransmitQueueCount = 512
	// locklessFlag is TCQ_F_NOLOCK, which only pfifo_fast has. That keeps its packets in bandCount rings, and counts them by CPU.
	locklessFlag, bandCount = 0x100, 3
	pointerSize             = 8
)

// splitState describes the buffer that a CPU has in the Splitter.
type splitState struct {
	// UnderlayIndex is that of its interface, and UnderlayDevice the address of that net_device.
	UnderlayIndex, UnderlayDevice uint64
	// IsRefused is 1 while the buffer is on its way back whole.
	IsRefused uint64
}

// SetSplitter lets TCP buffers take marks, and splits them in the Splitter with index. With 0 they take none. A program may use
// the previous one until WaitForPrograms returns. A buffer leaves whole and without its mark if a qdisc of its interface has more
// than maxQueueLength entries, or is a lockless one that is more than half full.
func (h *Hooks) SetSplitter(index int, maxQueueLength uint32) {
	atomic.StoreUint64(&h.tables.shared.MaxQueueLength, uint64(maxQueueLength))
	atomic.StoreUint64(&h.tables.shared.SplitterIndex, uint64(index))
}

// splitBuffer ends the egress program of the Underlay, which then runs again for each segment of event. It jumps to refused if
// that buffer cannot be split.
func (a assembler) splitBuffer(event bpf.Memory, refused bpf.Label) {
	splitterIndex, state := a.Save(a.getGlobal("SplitterIndex")), a.findSegmentState(refused)
	a.JumpIf(refused, a.Exchange(state.Field("IsRefused"), bpf.Constant(0)).IsNot(0), bpf.Not(isTCPBuffer(event)), splitterIndex.Is(0))
	a.Set(state.Field("UnderlayIndex"), bpf.SocketBuffer("InterfaceIndex"))
	a.Set(state.Field("UnderlayDevice"), readKernel[uint64](a, bpf.Context(), a.kernel.device))
	a.ReturnValue(a.Call(asm.FnRedirect, splitterIndex, bpf.Constant(0)))
}

// isFromUnderlay reports whether splitBuffer, and not the host itself, has sent the packet. UseTCIndex may have changed since.
func (a assembler) isFromUnderlay() bpf.Condition {
	return bpf.Any(a.isFollowed(bpf.SocketBuffer("Mark").Value), bpf.SocketBuffer("TCIndex").Mask(tcIndexPrefix).IsNot(0))
}

func (a assembler) returnToUnderlay(state bpf.Memory) {
	a.ReturnValue(a.Call(asm.FnRedirect, state.Field("UnderlayIndex"), bpf.Constant(0)))
}

// buildSplitter is the program of a Splitter, which runs before the segmentation. As a part of the Underlay's program, its loop
// would be verified once for each path that leads there.
func (a assembler) buildSplitter() {
	a.Block(func(accepted bpf.Label) {
		a.JumpIf(accepted, bpf.Not(a.isFromUnderlay()))
		state := a.findSegmentState(accepted)
		a.Block(func(congested bpf.Label) {
			a.requireShortQueues(state.Field("UnderlayDevice"), congested)
			a.Jump(accepted)
		})
		a.Set(state.Field("IsRefused"), bpf.Constant(1))
		a.returnToUnderlay(state)
	})
	a.Return(bpf.Continue)
}

// requireShortQueues jumps to congested unless each qdisc of device, the address of a net_device, is as SetSplitter requires.
// The kernel has not chosen the packet's transmit queue yet.
func (a assembler) requireShortQueues(device bpf.Memory, congested bpf.Label) {
	k := &a.kernel.queues
	queues, queueCount := readKernel[uint64](a, device, k.transmitQueues), readKernel[uint32](a, device, k.transmitQueueCount)
	a.JumpIf(congested, queueCount.Is(0), queueCount.IsAbove(bpf.Constant(maxTransmitQueueCount)))
	a.Repeat(maxTransmitQueueCount, func(index bpf.Value, end bpf.Label) {
		a.JumpIf(end, index.Equals(queueCount))
		qdisc := readKernel[uint64](a, queues.Add(index.Times(uint32(k.transmitQueueSize))), k.qdisc)
		a.IfElse(readKernel[uint32](a, qdisc, k.qdiscFlags).Mask(locklessFlag).Is(0), func() {
			a.JumpIf(congested, readKernel[uint32](a, qdisc, k.qdiscLength).IsAbove(a.getGlobal("MaxQueueLength")))
		}, func() {
			for band := range bandCount {
				a.Block(func(bpf.Label) { a.requireHalfFreeRing(qdisc.Plus(k.qdiscPrivateData+band*k.ringSize), congested) })
			}
		})
	})
}

// requireHalfFreeRing jumps to congested if ring, the address of a ptr_ring, is more than half full. Its free entries are
// consecutive, begin at the producer's index, and are 0.
func (a assembler) requireHalfFreeRing(ring bpf.Value, congested bpf.Label) {
	k := &a.kernel.queues
	entryCount := readKernel[uint32](a, ring, k.ringEntryCount)
	index := readKernel[uint32](a, ring, k.ringProducer).Add(entryCount.ShiftRight(1)).Modulo(entryCount)
	a.JumpIf(congested, readKernel[uint64](a, readKernel[uint64](a, ring, k.ringEntries).Add(index.Times(pointerSize)), 0).IsNot(0))
}

// buildSplitterOutput is the program of a SplitterOutput. It discards what the host itself sends there.
func (a assembler) buildSplitterOutput() {
	a.Block(func(foreign bpf.Label) {
		a.JumpIf(foreign, bpf.Not(a.isFromUnderlay()))
		// A buffer that is still whole would come here again.
		a.If(bpf.SocketBuffer("SegmentationSize").IsNot(0), a.clearSocketMark)
		a.returnToUnderlay(a.findSegmentState(foreign))
	})
	a.Return(bpf.Discard)
}
