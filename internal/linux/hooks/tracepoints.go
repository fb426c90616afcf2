package hooks

import (
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
)

// getArgument returns an argument of a tracepoint.
func getArgument(index int) bpf.Memory { return bpf.At[uint64](bpf.Context(), 8*index) }

// getBufferField returns a field of the sk_buff that is the first argument of each tracepoint.
func getBufferField[Field uint16 | uint32 | uint64](offset int) bpf.Memory {
	return bpf.At[Field](getArgument(0), offset)
}

// isInNamespace reports whether device, a pointer to a net_device, is in the agent's network namespace. A tracepoint
// sees the packets of all namespaces.
func (a assembler) isInNamespace(device bpf.Memory) bpf.Condition {
	namespace := bpf.At[uint64](device, a.kernel.deviceNamespace)
	return bpf.At[uint64](namespace, a.kernel.namespaceCookie).Equals(bpf.Constant(a.namespaceCookie))
}

// newMemoryParser returns a parser for the size bytes of kernel memory at start. It runs onOverrun before it fails for
// a header beyond them.
func (a assembler) newMemoryParser(start, size bpf.Value, failure bpf.Label, onOverrun func(endOffset bpf.Value)) *parser {
	savedStart, savedSize := a.Save(start), a.Save(size)
	return &parser{Builder: a.Builder, offset: a.Save(bpf.Constant(0)), failure: failure, read: func(target bpf.Memory, offset bpf.Value) {
		a.If(offset.Plus(target.Size()).IsAbove(savedSize), func() {
			onOverrun(offset.Plus(target.Size()))
			a.Jump(failure)
		})
		a.Run(asm.FnProbeReadKernel, target.Address(), bpf.Constant(target.Size()), savedStart.Add(offset))
	}}
}

// readPointer returns a field of the sk_buff as a number, on which arithmetic is not restricted.
func (a assembler) readPointer(offset int) bpf.Memory {
	pointer := bpf.Declare[uint64](a.Builder)
	a.Run(asm.FnProbeReadKernel, pointer.Address(), bpf.Constant(pointer.Size()), getArgument(0).Plus(offset))
	return pointer
}

func (a assembler) readSegmentationSize() bpf.Memory {
	size, sharedInfo := bpf.Declare[uint16](a.Builder), a.readPointer(a.kernel.head).Add(getBufferField[uint32](a.kernel.end))
	a.Run(asm.FnProbeReadKernel, size.Address(), bpf.Constant(size.Size()), sharedInfo.Plus(a.kernel.segmentationSize))
	return size
}

// buildTransmitStart runs at net_dev_start_xmit, after the qdisc. It describes the packet for buildTransmitEnd, which
// knows whether the driver has accepted it but can no longer read it.
func (a assembler) buildTransmitStart() {
	a.Block(func(done bpf.Label) {
		socketMark, device := getBufferField[uint32](a.kernel.socketMark).Value, getArgument(1)
		a.JumpIf(done, bpf.All(bpf.Not(a.isFollowed(socketMark)), bpf.Not(a.isCounting())), bpf.Not(a.isInNamespace(device)))
		interfaceIndex := bpf.At[uint32](device, a.kernel.deviceIndex)
		role := bpf.LookupNumber[uint32](a.Builder, a.tables.interfaces, interfaceIndex, done)
		isUntraced := func(scope bpf.Operand) bpf.Condition {
			return bpf.All(bpf.Not(a.isFollowed(socketMark)), a.getScopeUseCount(scope).Is(0))
		}
		a.JumpIf(done, bpf.All(role.Is(int32(Port)), isUntraced(interfaceIndex)))
		event, length := bpf.DeclareZero[Event](a.Builder), getBufferField[uint32](a.kernel.length)
		p := a.newMemoryParser(a.readPointer(a.kernel.data).Value, length.Subtract(getBufferField[uint32](a.kernel.pagedLength)), done, func(endOffset bpf.Value) {
			a.If(bpf.Not(endOffset.IsAbove(length)), func() { a.AddAtomically(a.getGlobal("UnreadableCount"), bpf.Constant(1)) })
		})
		a.IfElse(role.Is(int32(Underlay)), func() {
			_, optionOffset := p.parseTunnel(event, "Destination")
			a.JumpIf(done, isUntraced(event.Field("Network")))
			a.If(optionOffset.IsNot(0), func() { p.read(event.Field("SentMark"), optionOffset.Plus(optionHeaderSize)) })
		}, func() { a.Set(event.Field("PortIndex"), interfaceIndex) })
		p.parseFrame(event)
		p.countSegments(event, length, a.readSegmentationSize())
		a.Set(event.Field("IsLeaving"), bpf.Constant(1))
		a.Block(func(unmarked bpf.Label) {
			a.JumpIf(unmarked, bpf.Not(a.isFollowed(socketMark)))
			a.JumpIf(unmarked, bpf.Not(hasFingerprint(event, a.findSlot(event, socketMark, unmarked))))
			a.Set(event.Field("InterfaceIndex"), interfaceIndex)
			a.setTime(event)
		})
		pending := bpf.LookupNumber[transmission](a.Builder, a.tables.transmissions, bpf.Constant(0), done)
		a.Copy(pending.Field("Event"), event)
		a.Set(pending.Field("Buffer"), getArgument(0))
	})
	a.Return(0)
}

// takeTransmission returns the event of this CPU's transmission if that is the tracepoint's packet, and ends it.
func (a assembler) takeTransmission(missing bpf.Label) bpf.Memory {
	pending := bpf.LookupNumber[transmission](a.Builder, a.tables.transmissions, bpf.Constant(0), missing)
	a.JumpIf(missing, pending.Field("Buffer").DiffersFrom(getArgument(0)))
	a.Clear(pending.Field("Buffer"))
	return pending.Field("Event")
}

// buildTransmitEnd runs at net_dev_xmit. It counts and reports a packet that the driver has accepted.
func (a assembler) buildTransmitEnd() {
	a.Block(func(done bpf.Label) {
		event := a.takeTransmission(done)
		a.JumpIf(done, getArgument(1).Mask(^uint32(0)).IsNot(0))
		isMarked := event.Field("Time").IsNot(0)
		a.If(isMarked, func() { a.startFlowCounter(event) })
		a.countFlow(event)
		a.If(event.Field("PortIndex").Is(0), func() { a.countOnTunnel(event) })
		a.If(isMarked, func() { a.reportEvent(event, Sent) })
	})
	a.Return(0)
}

// buildDrop runs at kfree_skb. It reports the drop of a marked packet, with its tuple if the IP header is the tenant's.
func (a assembler) buildDrop() {
	// A driver that drops a packet may still report success.
	a.Block(func(end bpf.Label) { a.takeTransmission(end) })
	a.Block(func(done bpf.Label) {
		socketMark, device := getBufferField[uint32](a.kernel.socketMark).Value, getBufferField[uint64](a.kernel.device)
		a.JumpIf(done, bpf.Not(a.isFollowed(socketMark)), bpf.Not(a.isInNamespace(device)))
		event := bpf.DeclareZero[Event](a.Builder)
		found := a.findSlot(event, socketMark, done)
		a.Block(func(parsed bpf.Label) {
			a.Block(func(failure bpf.Label) {
				offset := getBufferField[uint16](a.kernel.networkHeader)
				p := a.newMemoryParser(a.readPointer(a.kernel.head).Add(offset), getBufferField[uint32](a.kernel.tail).Subtract(offset), failure, func(bpf.Value) {})
				p.parsePacket(event, readHeader[uint8](p).ShiftRight(4).Is(4))
				a.JumpIf(parsed, hasFingerprint(event, found))
			})
			a.Clear(event.Field("Tuple"))
		})
		connection := getBufferField[uint64](a.kernel.connection)
		a.If(connection.IsNot(0), func() { a.Set(event.Field("ConnectionState"), connection.Mask(7).Plus(1)) })
		a.Set(event.Field("InterfaceIndex"), bpf.At[uint32](device, a.kernel.deviceIndex))
		const noCarrierBit = 2 // __LINK_STATE_NOCARRIER
		a.Set(event.Field("HasNoCarrier"), bpf.At[uint64](device, a.kernel.deviceState).ShiftRight(noCarrierBit).Mask(1))
		a.Set(event.Field("Reason"), getArgument(2))
		a.setTime(event)
		a.reportEvent(event, Dropped)
	})
	a.Return(0)
}
