package hooks

import (
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// How long a marked packet keeps its slot after an event. Another packet with that slot would be taken for it.
const (
	// CopyTimeout follows a send or a drop. It lets another copy of the packet reach a qdisc.
	CopyTimeout = 50 * time.Millisecond
	// SilenceTimeout follows an arrival. It exceeds the 3 s for which a packet waits for an ARP reply.
	SilenceTimeout = 4 * time.Second
	// QueueTimeout follows the entry into a qdisc.
	QueueTimeout = 30 * time.Second
)

// maxSlotAttemptCount bounds the slots that one packet tries.
const maxSlotAttemptCount = 16

// isFollowed reports whether socketMark, the skb->mark of a packet, has the index of a slot.
func (a assembler) isFollowed(socketMark bpf.Value) bpf.Condition {
	return socketMark.Mask(a.socketMarkMask).IsNot(0)
}

// findFreeSlot returns the oldest slot that has expired, and sets the SocketMark of event to its index. It jumps to none
// if there is no such slot, or if the packet's skb->mark is in use. Index 0 is never used.
func (a assembler) findFreeSlot(event bpf.Memory, none bpf.Label) bpf.Memory {
	a.JumpIf(none, a.isFollowed(a.getSocketMark()))
	shift := a.getSocketMarkShift()
	a.Block(func(found bpf.Label) {
		a.Repeat(maxSlotAttemptCount, func(bpf.Value, bpf.Label) {
			index := a.Save(a.FetchAndAdd(a.getGlobal("VisitCount"), bpf.Constant(1)).Modulo(a.getGlobal("SlotCount")).Plus(1))
			a.Set(event.Field("SocketMark"), index.ShiftLeft(shift))
			a.JumpIf(found, bpf.LookupNumber[slot](a.Builder, a.tables.slots, index, none).Field("ExpiryTime").IsBelow(event.Field("Time")))
		})
		a.Jump(none)
	})
	return bpf.LookupNumber[slot](a.Builder, a.tables.slots, event.Field("SocketMark").ShiftRight(shift), none)
}

// openSlot stores the mark of event in opened, the result of findFreeSlot, and that slot's index in skb->mark.
func (a assembler) openSlot(event, opened bpf.Memory) {
	a.Block(func(bpf.Label) {
		a.Clear(opened)
		a.setExpiryTime(opened, SilenceTimeout)
		a.Copy(opened.Field("packetIdentity"), event.Field("packetIdentity"))
		a.Copy(opened.Field("Mark"), event.Field("Mark"))
		a.Set(opened.Field("Owner"), getTagOwner(bpf.As[encodedMark](event.Field("Mark"), 0).Field("Tag")))
		next := bpf.As[encodedMark](opened.Field("NextMark"), 0)
		a.If(bpf.As[encodedMark](event.Field("Mark"), 0).Field("HopIndex").IsNot(mark.MaxHopIndex), func() {
			a.Copy(next, event.Field("Mark"))
			a.Set(next.Field("HopIndex"), next.Field("HopIndex").Plus(1))
			a.setChecksum(next)
		})
		a.setSocketMark(event.Field("SocketMark").Value)
		a.setPriority(event)
	})
	a.noteEntry(event, opened)
}

func (a assembler) setExpiryTime(found bpf.Memory, timeout time.Duration) {
	a.Block(func(bpf.Label) { a.Set(found.Field("ExpiryTime"), a.Call(asm.FnKtimeGetNs).Add(bpf.Constant(timeout))) })
}

// retainSlot keeps found for a copy that enters a qdisc.
func (a assembler) retainSlot(found bpf.Memory) {
	a.AddAtomically(found.Field("QueuedCopyCount"), bpf.Constant(1))
	a.setExpiryTime(found, QueueTimeout)
}

// releaseSlot lets the slot of event, a send or a drop, expire unless another copy is in a qdisc.
func (a assembler) releaseSlot(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		found := bpf.LookupNumber[slot](a.Builder, a.tables.slots, event.Field("SocketMark").ShiftRight(a.getSocketMarkShift()), end)
		a.If(found.Field("QueuedCopyCount").IsNot(0), func() {
			a.JumpIf(end, a.FetchAndAdd(found.Field("QueuedCopyCount"), bpf.Constant(-1)).IsNot(1))
		})
		a.setExpiryTime(found, CopyTimeout)
	})
}

// findSlot returns the slot whose index is in socketMark, and copies its identity to event. It jumps to missing if
// there is none.
func (a assembler) findSlot(event bpf.Memory, socketMark bpf.Value, missing bpf.Label) bpf.Memory {
	a.Set(event.Field("SocketMark"), socketMark.Mask(a.socketMarkMask))
	found := bpf.LookupNumber[slot](a.Builder, a.tables.slots, event.Field("SocketMark").ShiftRight(a.getSocketMarkShift()), missing)
	a.JumpIf(missing, bpf.As[uint8](found.Field("Mark"), 0).Is(0))
	a.Copy(event.Field("Mark"), found.Field("Mark"))
	return found
}

// findOwnSlot is findSlot for a packet that event describes. It also jumps to unmarked if the slot is another packet's.
func (a assembler) findOwnSlot(event bpf.Memory, socketMark bpf.Value, unmarked bpf.Label) bpf.Memory {
	a.JumpIf(unmarked, bpf.Not(a.isFollowed(socketMark)))
	found := a.findSlot(event, socketMark, unmarked)
	a.selectSegment(event, found)
	a.JumpIf(unmarked, bpf.Not(hasSameIdentity(event, found)))
	return found
}

// hasSameIdentity reports whether the packet that event describes can be that of found. Only a first fragment has a
// sequence. An IPv6 identification is not compared, because connection tracking reassembles a datagram, and its new
// fragments get a new one. Nor is that of a TCP segment, which offloads change.
func hasSameIdentity(event, found bpf.Memory) bpf.Condition {
	isCompatible := func(name string) bpf.Condition {
		return bpf.Any(event.Field(name).Equals(found.Field(name)), event.Field(name).Is(0), found.Field(name).Is(0))
	}
	isSegment := bpf.All(event.Field("Protocol").Is(unix.IPPROTO_TCP), event.Field("Sequence").IsNot(0), found.Field("Sequence").IsNot(0))
	return bpf.All(bpf.Any(event.Field("Version").Is(6), isSegment, isCompatible("Identification")), isCompatible("Sequence"),
		bpf.Any(event.Field("Sequence").IsNot(0), found.Field("Sequence").Is(0), event.Field("FragmentOffset").IsNot(0)))
}
