package hooks

import (
	"maps"
	"math"
	"slices"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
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

// newMemoryParser returns a parser for the size bytes of kernel memory at start.
func (a assembler) newMemoryParser(start, size bpf.Value, failure bpf.Label) *parser {
	savedStart, savedSize := a.Save(start), a.Save(size)
	return newParser(a.Builder, failure, func(target bpf.Memory, offset, size bpf.Value, missing bpf.Label) {
		a.JumpIf(missing, offset.Add(size).IsAbove(savedSize))
		a.Run(asm.FnProbeReadKernel, target.Address(), size, savedStart.Add(offset))
	})
}

// readKernel returns a copy of the field at offset in the structure at pointer, which needs no type.
func readKernel[Field uint8 | uint16 | uint32 | uint64](a assembler, pointer interface{ Plus(int) bpf.Value }, offset int) bpf.Memory {
	field := bpf.Declare[Field](a.Builder)
	a.Run(asm.FnProbeReadKernel, field.Address(), bpf.Constant(field.Size()), pointer.Plus(offset))
	return field
}

// readPointer returns a field of the sk_buff as a number, on which arithmetic is not restricted.
func (a assembler) readPointer(offset int) bpf.Memory {
	return readKernel[uint64](a, getArgument(0), offset)
}

// readLeavingPacket returns the event of the tracepoint's packet, which is on its way out of device, and the Role of that. It jumps to untraced
// unless device is a port or the underlay, and for most packets that are neither marked nor counted.
func (a assembler) readLeavingPacket(device bpf.Memory, untraced bpf.Label) (event, role bpf.Memory) {
	a.JumpIf(untraced, bpf.Not(a.isInNamespace(device)))
	interfaceIndex, length := bpf.At[uint32](device, a.kernel.deviceIndex), getBufferField[uint32](a.kernel.length)
	role = bpf.LookupNumber[uint32](a.Builder, a.tables.interfaces, interfaceIndex, untraced)
	isUnderlay := role.Is(int32(Underlay))
	a.JumpIf(untraced, bpf.All(bpf.Not(isUnderlay), role.IsNot(int32(Port)), role.IsNot(int32(StackedPort))))
	data, linearSize := a.readPointer(a.kernel.data).Value, length.Subtract(getBufferField[uint32](a.kernel.pagedLength))
	a.If(bpf.Not(a.isFollowed(a.getTracedSocketMark())), func() {
		peek := a.newMemoryPeeker(data, linearSize)
		a.IfElse(isUnderlay, func() { a.skipUntracedTunnelPacket(peek, untraced) }, func() { a.skipUntracedFrame(peek, bpf.Constant(0), interfaceIndex.Value, untraced) })
	})
	event, p := bpf.DeclareZero[Event](a.Builder), a.newTracepointParser(data, linearSize, untraced)
	a.IfElse(isUnderlay, func() {
		headerOffset, optionOffset := p.parseTunnel(a.getGlobals(), event, "Destination")
		a.If(optionOffset.IsNot(0), func() { p.read(event.Field("SentMark"), optionOffset.Plus(optionHeaderSize)) })
		a.If(a.isFollowed(a.getTracedSocketMark()), func() {
			p.readFirstOption(event, headerOffset)
			p.readOuterSource(event)
		})
	}, func() { a.Set(event.Field("PortIndex"), interfaceIndex) })
	p.parseFrame(event)
	a.countPackets(p, event, getArgument(0).Value, length, readSharedInfo[uint16](a, getArgument(0).Value, a.kernel.segmentationSize))
	a.If(isUnderlay, func() { a.setFingerprint(p, event) })
	a.Set(event.Field("IsLeaving"), bpf.Constant(1))
	a.Set(event.Field("InterfaceIndex"), interfaceIndex)
	return event, role
}

// buildTransmitStart runs at net_dev_start_xmit, after the qdisc. It describes the packet for buildTransmitEnd, which
// knows whether the driver has accepted it but can no longer read it.
func (a assembler) buildTransmitStart() {
	a.Block(func(done bpf.Label) {
		socketMark := a.getTracedSocketMark()
		a.JumpIf(done, bpf.All(bpf.Not(a.isFollowed(socketMark)), bpf.Not(a.isCounting())))
		device := getArgument(1)
		a.Block(func(elsewhere bpf.Label) {
			event, role := a.readLeavingPacket(device, elsewhere)
			a.If(role.Is(int32(StackedPort)), func() {
				a.countDelivery(event)
				a.startTransmission(stackedTransmission, event)
				a.Jump(done)
			})
			a.Block(func(unmarked bpf.Label) {
				found := a.findOwnSlot(event, socketMark, unmarked)
				a.setTime(event)
				a.advanceFingerprint(event)
				a.confirmCompactMark(event, found)
			})
			a.endTransmission(otherTransmission)
			a.startTransmission(plainTransmission, event)
			a.Jump(done)
		})
		a.JumpIf(done, bpf.Not(a.isFollowed(socketMark)), bpf.Not(a.isInNamespace(device)))
		event := bpf.DeclareZero[Event](a.Builder)
		a.Set(event.Field("InterfaceIndex"), bpf.At[uint32](device, a.kernel.deviceIndex))
		a.Block(func(noRole bpf.Label) {
			role := bpf.LookupNumber[uint32](a.Builder, a.tables.interfaces, event.Field("InterfaceIndex"), noRole)
			a.JumpIf(done, bpf.All(role.IsNot(int32(Underlay)), role.IsNot(int32(Port))))
		})
		a.describeBuffer(event, a.findSlot(event, socketMark, done), getArgument(0), done)
		a.setTime(event)
		a.startTransmission(otherTransmission, event)
	})
	a.Return(0)
}

func (a assembler) findTransmissions(missing bpf.Label) bpf.Memory {
	return bpf.LookupNumber[transmissions](a.Builder, a.tables.transmissions, bpf.Constant(0), missing)
}

// getTransmission returns the elements of all, a transmissions, for key.
func getTransmission(all bpf.Memory, key int) (buffer, event bpf.Memory) {
	return bpf.As[uint64](all.Field("Buffers"), key*all.Field("Buffers").Size()/transmissionCount), bpf.As[Event](all.Field("Events"), key*all.Field("Events").Size()/transmissionCount)
}

// startTransmission makes the tracepoint's packet, which event describes, this CPU's transmission with key.
func (a assembler) startTransmission(key int, event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		buffer, pending := getTransmission(a.findTransmissions(end), key)
		a.Copy(pending, event)
		a.Set(buffer, getArgument(0))
	})
}

// requireTransmission jumps to none unless the tracepoint's packet is one of this CPU's transmissions.
func (a assembler) requireTransmission(none bpf.Label) {
	a.Block(func(found bpf.Label) {
		all := a.findTransmissions(none)
		for key := range transmissionCount {
			buffer, _ := getTransmission(all, key)
			a.JumpIf(found, buffer.Equals(getArgument(0)))
		}
		a.Jump(none)
	})
}

// takeTransmission returns the event of this CPU's transmission with key if that is the tracepoint's packet, and ends it.
func (a assembler) takeTransmission(key int, missing bpf.Label) bpf.Memory {
	buffer, event := getTransmission(a.findTransmissions(missing), key)
	a.JumpIf(missing, buffer.DiffersFrom(getArgument(0)))
	a.Clear(buffer)
	return event
}

// endTransmission is takeTransmission without a result.
func (a assembler) endTransmission(key int) {
	a.Block(func(end bpf.Label) { a.takeTransmission(key, end) })
}

// buildTransmitEnd runs at net_dev_xmit. It counts and reports a packet that the driver has accepted.
func (a assembler) buildTransmitEnd() {
	a.Block(func(done bpf.Label) {
		a.requireTransmission(done)
		a.endTransmission(stackedTransmission)
		isRefused := getArgument(1).Mask(math.MaxUint32).IsNot(0)
		a.Block(func(plain bpf.Label) {
			event := a.takeTransmission(otherTransmission, plain)
			a.JumpIf(done, isRefused)
			// Any interface but the lowest one of a StackedPort may only have passed the copy to a qdisc of the host.
			a.Block(func(end bpf.Label) {
				bpf.LookupNumber[uint32](a.Builder, a.tables.lowerInterfaces, event.Field("InterfaceIndex"), end)
				a.If(a.findSlot(event, event.Field("SocketMark").Value, end).Field("QueuedCopyCount").IsNot(0), func() { a.releaseSlot(event) })
			})
			a.reportEvent(event, SentElsewhere)
			a.Jump(done)
		})
		event := a.takeTransmission(plainTransmission, done)
		a.JumpIf(done, isRefused)
		a.countDelivery(event)
		a.If(event.Field("PortIndex").Is(0), func() {
			// A receiver that claims the flow does not count an unmarked packet whose own TTL is that of a compact mark.
			a.If(bpf.Any(bpf.Not(mayArriveAsCompact(event)), event.Field("HasCompactMark").IsNot(0)), func() { a.countOnTunnel(event) })
			a.If(bpf.As[uint8](event.Field("SentMark"), 0).Is(0), func() {
				a.appendFingerprints(event, event.Field("Time").Value, event.Field("HasCompactMark").Xor(bpf.Constant(1)))
			})
		})
		a.IfElse(event.Field("Time").Is(0), func() { a.countFlow(event) }, func() {
			a.countMarkedSend(event)
			a.releaseSlot(event)
			a.reportEvent(event, Sent)
		})
	})
	a.Return(0)
}

// buildDrop runs at kfree_skb.
func (a assembler) buildDrop() {
	a.Block(func(concerned bpf.Label) {
		a.JumpIf(concerned, a.isFollowed(a.getTracedSocketMark()), a.getGlobal("FlowCounterCount").IsNot(0))
		a.Block(func(unconcerned bpf.Label) {
			a.requireTransmission(unconcerned)
			a.Jump(concerned)
		})
		a.Return(0)
	})
	a.Block(func(done bpf.Label) {
		a.Set(a.findFlowCounter(a.takeTransmission(stackedTransmission, done), done).Field("HasStackedDrop"), bpf.Constant(1))
	})
	a.endTransmission(otherTransmission)
	reason := a.readDropReason()
	a.reportMarkedDrop(reason)
	a.countEgressDrop(reason)
	a.Return(0)
}

// readDropReason returns the third argument of kfree_skb. A qdisc keeps the reason in skb->cb, and on Linux 7.3 segmentation
// overwrites it there with the offset of the MAC header. A segment that a shaper drops then has that offset for its reason.
func (a assembler) readDropReason() bpf.Memory {
	reason := a.Save(getArgument(2).Mask(math.MaxUint32))
	if k := a.kernel; k.overwrittenReason != 0 {
		a.If(bpf.All(reason.Equals(getBufferField[uint16](k.macHeader)), reason.Equals(getBufferField[uint32](k.overwrittenReason))), func() {
			a.Set(reason, bpf.Constant(k.findReason("QDISC_DROP")))
		})
	}
	a.recognizeNeighborFailure(reason)
	return reason
}

// hasDropReason reports whether isListed holds for the name of actualReason.
func (a assembler) hasDropReason(actualReason bpf.Memory, isListed func(name string) bool) bpf.Condition {
	var conditions []bpf.Condition
	for _, reason := range slices.Sorted(maps.Keys(a.kernel.reasonNames)) {
		if isListed(a.kernel.reasonNames[reason]) {
			conditions = append(conditions, actualReason.Equals(bpf.Constant(reason)))
		}
	}
	return bpf.Any(conditions...)
}

// noCarrierBit is __LINK_STATE_NOCARRIER.
const noCarrierBit = 2

// QueueReasonNames are the reasons with which a full qdisc or a driver's full ring drops a packet.
var QueueReasonNames = []string{
	"QDISC_DROP", "QDISC_BURST_DROP", "QDISC_OVERLIMIT", "QDISC_CONGESTED", "CAKE_FLOOD", "DUALPI2_STEP_DROP", "FQ_BAND_LIMIT", "FQ_FLOW_LIMIT", "FULL_RING",
}

func isQueueReason(name string) bool { return slices.Contains(QueueReasonNames, name) }

// countEgressDrop counts a packet that was dropped after the egress program.
func (a assembler) countEgressDrop(reason bpf.Memory) {
	a.Block(func(done bpf.Label) {
		isQueueFull := a.Save(bpf.Constant(0))
		a.If(bpf.All(a.getGlobal("FlowCounterCount").IsNot(0), a.hasDropReason(reason, isQueueReason)), func() {
			// The qdisc of an interface without a carrier gives the same reason.
			state := readKernel[uint64](a, getBufferField[uint64](a.kernel.device), a.kernel.deviceState)
			a.Set(isQueueFull, state.ShiftRight(noCarrierBit).Mask(1).Xor(bpf.Constant(1)))
		})
		// A driver that drops a packet may still report success.
		a.Block(func(notInDriver bpf.Label) {
			a.countQueueDrop(a.takeTransmission(plainTransmission, notInDriver), isQueueFull)
			a.Jump(done)
		})
		a.JumpIf(done, a.getGlobal("FlowCounterCount").Is(0), bpf.Not(a.hasDropReason(reason, isEgressReason)))
		event, _ := a.readLeavingPacket(getBufferField[uint64](a.kernel.device), done)
		a.countQueueDrop(event, isQueueFull)
	})
}

// describeBuffer gives event the outermost IP header of buffer, an sk_buff with the slot found, if that can be read. It also
// sets the fields about its connection. It jumps to otherSegment for any TCP packet but the marked one, such as another
// segment of its buffer.
func (a assembler) describeBuffer(event, found, buffer bpf.Memory, otherSegment bpf.Label) {
	a.Block(func(parsed bpf.Label) {
		a.Block(func(failure bpf.Label) {
			offset, head, tail := readKernel[uint16](a, buffer, a.kernel.networkHeader), readKernel[uint64](a, buffer, a.kernel.head), readKernel[uint32](a, buffer, a.kernel.tail)
			p := a.newMemoryParser(head.Add(offset), tail.Subtract(offset), failure)
			p.parsePacket(event, readHeader[uint8](p).ShiftRight(4).Is(4))
			a.requireMarkedSegment(event, found, buffer, otherSegment)
			isTCP := event.Field("Protocol").Is(unix.IPPROTO_TCP)
			a.If(isTCP, func() {
				length := readKernel[uint64](a, buffer, a.kernel.data)
				a.Set(length, length.Add(readKernel[uint32](a, buffer, a.kernel.length)).Subtract(head).Subtract(offset))
				p.countSegments(event, length, readSharedInfo[uint16](a, buffer.Value, a.kernel.segmentationSize), func(bpf.Memory) {})
				a.selectSegment(event, found)
			})
			a.If(bpf.Not(hasSameIdentity(event, found)), func() {
				a.JumpIf(otherSegment, isTCP)
				a.Set(event.Field("HasOtherHeader"), bpf.Constant(1))
			})
			a.Jump(parsed)
		})
		a.Clear(event.Field("Tuple"))
	})
	a.Block(func(bpf.Label) {
		connection, inputIndex := readKernel[uint64](a, buffer, a.kernel.connection), readKernel[uint32](a, buffer, a.kernel.inputIndex)
		a.If(connection.IsNot(0), func() {
			if a.Set(event.Field("ConnectionState"), connection.Mask(7).Plus(1)); a.kernel.connectionZone != 0 {
				zone := event.Field("ConnectionZone")
				a.Run(asm.FnProbeReadKernel, zone.Address(), bpf.Constant(zone.Size()), connection.ShiftRight(3).ShiftLeft(3).Plus(a.kernel.connectionZone))
			}
		})
		a.If(inputIndex.Is(0), func() { a.Set(event.Field("WasReinjected"), bpf.Constant(1)) })
	})
}

// buildUpcall runs at ovs_dp_upcall, whose second argument is the packet. The tracepoint is in a module, whose types only
// CAP_SYS_ADMIN may look up, so the arguments have none.
func (a assembler) buildUpcall() {
	a.Block(func(done bpf.Label) {
		buffer := getArgument(1)
		socketMark := a.Save(a.selectSocketMark(readKernel[uint32](a, buffer, a.kernel.socketMark), readKernel[uint16](a, buffer, a.kernel.tcIndex)))
		a.JumpIf(done, bpf.Not(a.isFollowed(socketMark.Value)))
		a.Block(func(bpf.Label) {
			namespace := readKernel[uint64](a, readKernel[uint64](a, buffer, a.kernel.device), a.kernel.deviceNamespace)
			a.JumpIf(done, readKernel[uint64](a, namespace, a.kernel.namespaceCookie).DiffersFrom(bpf.Constant(a.namespaceCookie)))
		})
		event := bpf.DeclareZero[Event](a.Builder)
		a.describeBuffer(event, a.findSlot(event, socketMark.Value, done), buffer, done)
		a.setTime(event)
		a.reportEvent(event, Upcalled)
	})
	a.Return(0)
}

// reportMarkedDrop reports the drop of a marked packet.
func (a assembler) reportMarkedDrop(reason bpf.Memory) {
	a.Block(func(done bpf.Label) {
		socketMark, device := a.getTracedSocketMark(), getBufferField[uint64](a.kernel.device)
		a.JumpIf(done, bpf.Not(a.isFollowed(socketMark)), bpf.Not(a.isInNamespace(device)))
		event := bpf.DeclareZero[Event](a.Builder)
		found := a.findSlot(event, socketMark, done)
		a.describeBuffer(event, found, getArgument(0), done)
		a.requireLostPacket(event, reason, done)
		a.Block(func(notInDriver bpf.Label) {
			buffer, _ := getTransmission(a.findTransmissions(notInDriver), plainTransmission)
			a.JumpIf(notInDriver, buffer.DiffersFrom(getArgument(0)))
			a.Set(event.Field("IsInDriver"), bpf.Constant(1))
		})
		a.Set(event.Field("InterfaceIndex"), bpf.At[uint32](device, a.kernel.deviceIndex))
		a.Set(event.Field("HasNoCarrier"), bpf.At[uint64](device, a.kernel.deviceState).ShiftRight(noCarrierBit).Mask(1))
		a.Set(event.Field("MTU"), bpf.At[uint32](device, a.kernel.deviceMTU))
		a.readRoute(event)
		a.Set(event.Field("Reason"), reason)
		a.IfElse(a.hasDropReason(reason, isIgnoredFrameReason), func() { a.Set(event.Field("IsIgnoredFrame"), bpf.Constant(1)) }, func() {
			a.If(bpf.Any(found.Field("QueuedCopyCount").Is(0), bpf.Not(a.hasDropReason(reason, IsFilterReason))), func() { a.releaseSlot(event) })
		})
		a.setTime(event)
		a.reportEvent(event, Dropped)
	})
}

// readRoute sets the HasRoute and the RouteError of event from the tracepoint's packet.
func (a assembler) readRoute(event bpf.Memory) {
	// These are DST_FAKE_RTABLE, which bridge netfilter sets, and DST_METADATA, which a tunnel does.
	const noRouteFlags = 0x0010 | 0x0080
	a.Block(func(end bpf.Label) {
		// The lowest bit of the pointer is a flag.
		route, flags := a.Save(a.readPointer(a.kernel.route).ShiftRight(1).ShiftLeft(1)), bpf.Declare[uint16](a.Builder)
		a.JumpIf(end, route.Is(0))
		a.Run(asm.FnProbeReadKernel, flags.Address(), bpf.Constant(flags.Size()), route.Plus(a.kernel.routeFlags))
		a.JumpIf(end, flags.Mask(noRouteFlags).IsNot(0))
		a.Set(event.Field("HasRoute"), bpf.Constant(1))
		a.Run(asm.FnProbeReadKernel, event.Field("RouteError").Address(), bpf.Constant(event.Field("RouteError").Size()), route.Plus(a.kernel.routeError))
	})
}
