package hooks

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// The mark of a TCP buffer belongs to one segment, whose sequence number is in the slot.

const (
	// Receive offload joins the segments of at most maxBufferSize bytes that arrive within maxMergeDelay. A buffer has one slot, so two
	// marks of a flow must be further apart.
	maxBufferSize, maxMergeDelay = 1 << 16, 10 * time.Millisecond
	// pendingTimeout bounds the time from the Underlay to the ingress program of a tunnel interface.
	pendingTimeout = time.Second
	// maxPendingCount bounds the marked segments that one CPU has between those.
	maxPendingCount = 16
	// tcpLastSegmentFlags are FIN and PSH, which only the last segment of a buffer has.
	tcpLastSegmentFlags = 0x01 | 0x08
)

// pendingSegment is a marked segment that the receive offload of a tunnel interface may append to a buffer without its slot.
type pendingSegment struct {
	Tuple
	// SocketMark is 0 in an unused entry. The segment has had no event while its slot has ExpiryTime.
	SocketMark, ExpiryTime uint64
}

// segmentState is the state of one CPU.
type segmentState struct {
	// PendingCount counts the additions to Pending since that was empty.
	PendingCount uint64
	Pending      [maxPendingCount]pendingSegment
}

// DescribeMarkedSegment returns the Size and the TCPFlags of the packet of e, or of the marked segment of a TCP buffer.
func (e *Event) DescribeMarkedSegment() (size uint16, tcpFlags uint8) {
	switch {
	case e.BufferPayloadSize == 0:
		return e.Size, e.TCPFlags
	case e.LaterSegmentCount > 0:
		return e.Size, e.TCPFlags &^ tcpLastSegmentFlags
	}
	return e.HeaderSize + uint16(e.BufferPayloadSize-(e.SegmentCount-1)*uint32(e.Size-e.HeaderSize)), e.TCPFlags
}

func isTCPBuffer(event bpf.Memory) bpf.Condition { return event.Field("BufferPayloadSize").IsNot(0) }

func hasTCPPayload(event bpf.Memory) bpf.Condition {
	return bpf.All(event.Field("Protocol").Is(unix.IPPROTO_TCP), getSegmentPayloadSize(event).IsNot(0))
}

func getSegmentPayloadSize(event bpf.Memory) bpf.Value {
	return event.Field("Size").Subtract(event.Field("HeaderSize"))
}

// getSequenceDistance returns how far the Sequence of later is after that of earlier.
func getSequenceDistance(earlier, later bpf.Memory) bpf.Value {
	return later.Field("Sequence").BigEndian().Subtract(earlier.Field("Sequence").BigEndian()).Mask(math.MaxUint32)
}

// requireDistanceFromMark jumps to tooClose if a receiver could join a segment of event, a packet from a port, with the last marked
// packet of its flow.
func (a assembler) requireDistanceFromMark(event bpf.Memory, tooClose bpf.Label) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, bpf.Not(hasTCPPayload(event)))
		counter := a.findFlowCounter(event, end)
		a.JumpIf(tooClose, bpf.All(event.Field("Time").IsBelow(counter.Field("MarkTime").Add(bpf.Constant(maxMergeDelay))),
			getSequenceDistance(counter.Field("MarkedPacket"), event).IsBelow(bpf.Constant(maxBufferSize))))
	})
}

// noteMarkedPacket stores event, a marked packet from a port, for requireDistanceFromMark. Receive offload appends nothing to a
// segment with one of tcpLastSegmentFlags.
func (a assembler) noteMarkedPacket(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, bpf.Not(hasTCPPayload(event)), bpf.All(bpf.Not(isTCPBuffer(event)), event.Field("TCPFlags").Mask(tcpLastSegmentFlags).IsNot(0)))
		counter := a.findFlowCounter(event, end)
		a.Set(counter.Field("MarkTime"), event.Field("Time"))
		a.Copy(counter.Field("MarkedPacket"), event.Field("packetIdentity"))
	})
}

// selectSegment makes event describe the segment of the slot found, if it is a TCP buffer that has that segment.
func (a assembler) selectSegment(event, found bpf.Memory) {
	a.If(getSequenceDistance(event, found).IsBelow(event.Field("BufferPayloadSize")), func() {
		a.Set(event.Field("LaterSegmentCount"), event.Field("SegmentCount").Plus(-1).Subtract(getSequenceDistance(event, found).Divide(getSegmentPayloadSize(event))))
		a.Set(event.Field("Sequence"), found.Field("Sequence"))
	})
}

func (a assembler) findSegmentState(missing bpf.Label) bpf.Memory {
	return bpf.LookupNumber[segmentState](a.Builder, a.tables.segmentStates, bpf.Constant(0), missing)
}

// addPendingSegment stores event, an arrival with the slot opened, for restoreSlot.
func (a assembler) addPendingSegment(event, opened bpf.Memory) {
	a.Block(func(end bpf.Label) {
		a.JumpIf(end, event.Field("Protocol").IsNot(unix.IPPROTO_TCP), getSegmentPayloadSize(event).Is(0))
		state := a.findSegmentState(end)
		count := state.Field("PendingCount")
		pending := state.Field("Pending").Element(count)
		a.Copy(pending.Field("Tuple"), event.Field("Tuple"))
		a.Set(pending.Field("SocketMark"), event.Field("SocketMark"))
		a.Set(pending.Field("ExpiryTime"), opened.Field("ExpiryTime"))
		a.Set(count, count.Plus(1))
	})
}

// restoreSlot gives a buffer from a tunnel interface the slot of its marked segment. Receive offload keeps only that of the
// first segment. A second marked segment has no further event.
func (a assembler) restoreSlot() {
	a.Block(func(done bpf.Label) {
		state := a.findSegmentState(done)
		a.JumpIf(done, state.Field("PendingCount").Is(0))
		event, p := bpf.DeclareZero[Event](a.Builder), a.newClassifierParser(done)
		p.parseFrame(event)
		a.JumpIf(done, event.Field("Protocol").IsNot(unix.IPPROTO_TCP))
		p.countSegments(event, bpf.SocketBuffer("Length"), bpf.SocketBuffer("SegmentationSize"), func(bpf.Memory) {})
		a.setTime(event)
		// The count is set again for an entry that remains. A variable would make the verifier follow each of its values.
		previousCount := a.Save(state.Field("PendingCount"))
		a.Clear(state.Field("PendingCount"))
		a.Repeat(maxPendingCount, func(index bpf.Value, _ bpf.Label) {
			pending := bpf.At[pendingSegment](a.Save(state.Field("Pending").Element(index).Address()), 0)
			socketMark := pending.Field("SocketMark")
			a.Block(func(next bpf.Label) {
				a.JumpIf(next, socketMark.Is(0))
				a.Block(func(finished bpf.Label) {
					found := bpf.LookupNumber[slot](a.Builder, a.tables.slots, socketMark.ShiftRight(a.getSocketMarkShift()), finished)
					expiryTime := pending.Field("ExpiryTime")
					a.JumpIf(finished, found.Field("ExpiryTime").DiffersFrom(expiryTime), event.Field("Time").Add(bpf.Constant(SilenceTimeout-pendingTimeout)).IsAbove(expiryTime),
						a.getSocketMark().Mask(a.socketMarkMask).Equals(socketMark))
					a.If(bpf.Any(hasOtherTuple(event, pending), bpf.Not(getSequenceDistance(event, found).IsBelow(event.Field("BufferPayloadSize")))), func() {
						a.Set(state.Field("PendingCount"), previousCount)
						a.Jump(next)
					})
					a.If(bpf.Not(a.isFollowed(a.getSocketMark())), func() { a.setSocketMark(socketMark.Value) })
				})
				a.Clear(socketMark)
			})
		})
	})
}

func hasOtherTuple(left, right bpf.Memory) bpf.Condition {
	difference, rightWords := bpf.Constant(0), right.Field("Tuple").ListWords()
	for index, word := range left.Field("Tuple").ListWords() {
		difference = difference.Or(word.Xor(rightWords[index]))
	}
	return difference.IsNot(0)
}
