package hooks

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// A TCP buffer with a marked segment leaves whole, so that every queue and filter treats it as without a trace. Segmentation copies
// its outer TTL to all segments. That TTL therefore names a rule, by which the receiver recognizes the one marked segment.

const (
	// Under boundaryLifetime, the marked segment has a byte whose sequence number is a multiple of maxBufferSize.
	boundaryLifetime = mark.MinCompactTTL - 1
	// Under pushLifetime, it has the flag PSH, which segmentation leaves only to the last segment.
	pushLifetime      = mark.CompactTTL + maxRouterCount + 1
	tcpPushFlag       = 0x08
	tcpSequenceOffset = 4
)

// MarkLifetimes are the outer TTLs with which compact marks are sent.
var MarkLifetimes = []uint8{boundaryLifetime, mark.CompactTTL, pushLifetime}

// CanCarryBufferMarks reports whether packets that are sent with the outer TTL lifetime cannot arrive with that of a rule.
func CanCarryBufferMarks(lifetime uint8) bool {
	return (lifetime > maxRouterCount && lifetime < boundaryLifetime-maxRouterCount) || lifetime == math.MaxUint8
}

// canCarryBufferMarks is CanCarryBufferMarks in a program.
func canCarryBufferMarks(lifetime bpf.Memory) bpf.Condition {
	return bpf.Any(isInRange(lifetime, maxRouterCount+1, boundaryLifetime-maxRouterCount-1), lifetime.Is(math.MaxUint8))
}

// isMarkLifetime reports whether a packet that arrives with the outer TTL lifetime may have a compact mark, or be of a buffer with one.
func isMarkLifetime(lifetime bpf.Memory) bpf.Condition {
	return isInRange(lifetime, boundaryLifetime-maxRouterCount, pushLifetime)
}

// getBoundaryOffset returns the distance from the sequence number firstSequence to the next multiple of maxBufferSize.
func getBoundaryOffset(firstSequence bpf.Value) bpf.Value {
	return bpf.Constant(0).Subtract(firstSequence).Mask(maxBufferSize - 1)
}

// hasOneBoundary reports whether boundaryLifetime selects one segment of event, a TCP buffer whose first has firstSequence.
func hasOneBoundary(event bpf.Memory, firstSequence bpf.Value) bpf.Condition {
	offset, payloadSize := getBoundaryOffset(firstSequence), event.Field("BufferPayloadSize")
	return bpf.All(offset.IsBelow(payloadSize), bpf.Not(offset.Plus(maxBufferSize).IsBelow(payloadSize)))
}

func hasPushFlag(event bpf.Memory) bpf.Condition {
	return event.Field("TCPFlags").Mask(tcpPushFlag).IsNot(0)
}

// hasMarkableSegment reports whether event is a TCP buffer of which a rule selects one segment.
func hasMarkableSegment(event bpf.Memory) bpf.Condition {
	return bpf.All(isTCPBuffer(event), bpf.Any(hasPushFlag(event), hasOneBoundary(event, event.Field("Sequence").BigEndian())))
}

// getSegmentOffset returns the number of bytes of data that precede the segment which event, a TCP buffer, describes.
func getSegmentOffset(event bpf.Memory) bpf.Value {
	return event.Field("SegmentCount").Plus(-1).Subtract(event.Field("LaterSegmentCount")).Multiply(getSegmentPayloadSize(event))
}

// advanceToSegment makes event, which describes the first segment of a TCP buffer, describe the one with index.
func (a assembler) advanceToSegment(event bpf.Memory, index bpf.Value) {
	a.Set(event.Field("LaterSegmentCount"), event.Field("SegmentCount").Plus(-1).Subtract(index))
	a.SetBigEndian(event.Field("Sequence"), event.Field("Sequence").BigEndian().Add(getSegmentOffset(event)))
	a.advanceFingerprint(event)
}

// advanceFingerprint changes a known Fingerprint of event from that of the first segment to that of the described one.
func (a assembler) advanceFingerprint(event bpf.Memory) {
	a.If(bpf.All(isTCPBuffer(event), event.Field("Fingerprint").IsNot(0)), func() {
		a.Set(event.Field("Fingerprint"), event.Field("Fingerprint").Add(getSegmentOffset(event)))
	})
}

func getBoundaryIndex(event bpf.Memory) bpf.Value {
	return getBoundaryOffset(event.Field("Sequence").BigEndian()).Divide(getSegmentPayloadSize(event))
}

// chooseSegment makes event, if it is a TCP buffer from a port, describe its markable segment. It prefers the boundary, which is at
// each position equally often. It jumps to unmarkable if that segment is smaller than the sampler chosen allows.
func (a assembler) chooseSegment(event, chosen bpf.Memory, unmarkable bpf.Label) {
	a.If(isTCPBuffer(event), func() {
		index := a.Save(event.Field("SegmentCount").Plus(-1))
		a.If(hasOneBoundary(event, event.Field("Sequence").BigEndian()), func() { a.Set(index, getBoundaryIndex(event)) })
		remainingSize := event.Field("BufferPayloadSize").Subtract(index.Multiply(getSegmentPayloadSize(event)))
		a.JumpIf(unmarkable, remainingSize.Add(event.Field("HeaderSize")).IsBelow(chosen.Field("MinSize")))
		a.advanceToSegment(event, index.Value)
	})
}

// findBufferLifetime sets lifetime to the outer TTL whose rule selects the marked segment of event, a tunnel packet whose first
// segment has firstSequence. It jumps to none if there is no such rule, as after receive offload has put a single segment in a buffer.
func (a assembler) findBufferLifetime(event bpf.Memory, firstSequence bpf.Value, lifetime bpf.Memory, none bpf.Label) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(none, bpf.Not(isTCPBuffer(event)), bpf.Not(canCarryBufferMarks(event.Field("OuterLifetime"))), bpf.Not(canCarryBufferMarks(event.Field("OrdinaryLifetime"))))
		a.JumpIf(none, firstSequence.Add(getSegmentOffset(event)).Mask(math.MaxUint32).DiffersFrom(event.Field("Sequence").BigEndian()))
		a.Set(lifetime, bpf.Constant(boundaryLifetime))
		a.JumpIf(end, bpf.All(hasOneBoundary(event, firstSequence), getBoundaryOffset(event.Field("Sequence").BigEndian()).IsBelow(getSegmentPayloadSize(event))))
		a.Set(lifetime, bpf.Constant(pushLifetime))
		a.JumpIf(none, event.Field("LaterSegmentCount").IsNot(0), bpf.Not(hasPushFlag(event)))
	})
}

// hasBufferLifetime reports whether the arriving tunnel packet of event is a part of a buffer with a marked segment.
func hasBufferLifetime(event bpf.Memory) bpf.Condition {
	lifetime, ordinaryLifetime := event.Field("OuterLifetime"), event.Field("OrdinaryLifetime")
	return bpf.All(isMarkLifetime(lifetime), bpf.Not(isCompactLifetime(lifetime)), bpf.Any(canCarryBufferMarks(ordinaryLifetime), ordinaryLifetime.Is(mark.CompactTTL)),
		event.Field("Protocol").Is(unix.IPPROTO_TCP), event.Field("FragmentOffset").Or(event.Field("FragmentLength")).Is(0), getSegmentPayloadSize(event).IsNot(0))
}

// detectCompactMark returns a variable that is 1 if the arriving tunnel packet of event has a compact mark, and 0 otherwise. For a TCP
// buffer, event then describes the marked segment. It runs restore for each packet whose outer TTL the sender has changed.
func (a assembler) detectCompactMark(event bpf.Memory, restore func()) (isMarked bpf.Memory) {
	a.hideFromVerifier(event)
	isMarked = a.Save(bpf.Constant(0))
	a.Block(func(unmarked bpf.Label) {
		a.JumpIf(unmarked, bpf.Not(bpf.Any(hasCompactLifetime(event), hasBufferLifetime(event))))
		restore()
		a.IfElse(isCompactLifetime(event.Field("OuterLifetime")), func() { a.advanceToSegment(event, bpf.Constant(0)) }, func() { a.findMarkedSegment(event, unmarked) })
		a.Set(isMarked, bpf.Constant(1))
	})
	a.hideFromVerifier(isMarked)
	return isMarked
}

// hasMergedMarks reports whether receive offload has joined several packets with the compact mark into that of event.
func hasMergedMarks(event bpf.Memory) bpf.Condition {
	return bpf.All(isOffloaded(event), isCompactLifetime(event.Field("OuterLifetime")))
}

// excludeMarkedSegment leaves the other segments in the SegmentCount of event, or jumps to none.
func (a assembler) excludeMarkedSegment(event bpf.Memory, none bpf.Label) {
	a.Set(event.Field("SegmentCount"), event.Field("SegmentCount").Plus(-1))
	a.JumpIf(none, event.Field("SegmentCount").Is(0))
}

// findMarkedSegment makes event, for which hasBufferLifetime holds, describe the segment that its rule selects, or jumps to none.
func (a assembler) findMarkedSegment(event bpf.Memory, none bpf.Label) {
	a.IfElse(event.Field("OuterLifetime").IsAbove(bpf.Constant(boundaryLifetime)), func() {
		a.JumpIf(none, bpf.Not(hasPushFlag(event)))
		a.If(isTCPBuffer(event), func() { a.advanceToSegment(event, event.Field("SegmentCount").Plus(-1)) })
	}, func() {
		offset := getBoundaryOffset(event.Field("Sequence").BigEndian())
		a.IfElse(isTCPBuffer(event), func() {
			a.JumpIf(none, bpf.Not(offset.IsBelow(event.Field("BufferPayloadSize"))))
			a.advanceToSegment(event, getBoundaryIndex(event))
		}, func() { a.JumpIf(none, bpf.Not(offset.IsBelow(getSegmentPayloadSize(event)))) })
	})
}

// appendFingerprints is appendFingerprint for a packet that may be a buffer, of which event describes the marked segment unless isMarked
// is 0. That segment then has markedEntryCount entries of its own, which is 0 or 1, after those of the others.
func (a assembler) appendFingerprints(event bpf.Memory, isMarked, markedEntryCount bpf.Value) {
	type segmentRun struct{ Fingerprint, SegmentCount uint32 }
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, a.getGlobal("FingerprintScopeCount").Is(0))
		// The runs are the segments before the marked one, those after it, and that one or else the whole packet.
		const runCount = 3
		runs, original := bpf.DeclareZero[[runCount]segmentRun](a.Builder), bpf.Declare[segmentRun](a.Builder)
		getRun := func(index int) bpf.Memory { return bpf.As[segmentRun](runs, index*original.Size()) }
		copyRun := func(target, source bpf.Memory) {
			for _, name := range []string{"Fingerprint", "SegmentCount"} {
				a.Set(target.Field(name), source.Field(name))
			}
		}
		copyRun(original, event)
		copyRun(getRun(2), event)
		a.If(isMarked.IsNot(0), func() {
			a.Set(getRun(2).Field("SegmentCount"), markedEntryCount)
			a.Set(getRun(0).Field("SegmentCount"), event.Field("SegmentCount").Plus(-1).Subtract(event.Field("LaterSegmentCount")))
			a.Set(getRun(1).Field("SegmentCount"), event.Field("LaterSegmentCount"))
			a.If(event.Field("Fingerprint").IsNot(0), func() {
				a.Set(getRun(0).Field("Fingerprint"), event.Field("Fingerprint").Subtract(getSegmentOffset(event)))
				a.Set(getRun(1).Field("Fingerprint"), event.Field("Fingerprint").Add(getSegmentPayloadSize(event)))
			})
		})
		for index := range runCount {
			a.If(getRun(index).Field("SegmentCount").IsNot(0), func() {
				copyRun(event, getRun(index))
				a.appendFingerprint(event)
			})
		}
		copyRun(event, original)
	})
}

// noteBufferLayout stores in found, the slot of event, where the TCP header of that tunnel packet is. p has parsed it.
func (a assembler) noteBufferLayout(p *parser, event, found bpf.Memory) {
	a.Set(found.Field("TCPHeaderOffset"), p.offset.Subtract(event.Field("OuterHeaderOffset")))
	a.Set(found.Field("TCPHeaderSize"), event.Field("HeaderSize").Subtract(event.Field("NetworkHeaderSize")))
}

// requireMarkedSegment jumps to otherSegment if buffer, a tunnel packet with the slot found, is a part of that slot's TCP buffer without
// the marked segment. A qdisc may segment the buffer, and each part keeps the slot. event describes the outer header.
func (a assembler) requireMarkedSegment(event, found, buffer bpf.Memory, otherSegment bpf.Label) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, found.Field("TCPHeaderOffset").Is(0), event.Field("Protocol").IsNot(unix.IPPROTO_UDP))
		header := readKernel[uint64](a, buffer, a.kernel.head)
		a.Set(header, header.Add(readKernel[uint16](a, buffer, a.kernel.networkHeader)).Add(found.Field("TCPHeaderOffset")))
		payloadSize := readKernel[uint64](a, buffer, a.kernel.data)
		a.Set(payloadSize, payloadSize.Add(readKernel[uint32](a, buffer, a.kernel.length)).Subtract(header).Subtract(found.Field("TCPHeaderSize")))
		distance := found.Field("Sequence").BigEndian().Subtract(readKernel[uint32](a, header, tcpSequenceOffset).BigEndian()).Mask(math.MaxUint32)
		a.JumpIf(otherSegment, bpf.Not(distance.IsBelow(payloadSize)))
		segmentSize := readSharedInfo[uint16](a, buffer.Value, a.kernel.segmentationSize)
		a.Set(event.Field("SegmentCount"), bpf.Constant(1))
		a.If(segmentSize.IsNot(0), func() { a.Set(event.Field("SegmentCount"), payloadSize.Add(segmentSize).Plus(-1).Divide(segmentSize)) })
	})
}
