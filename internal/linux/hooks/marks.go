package hooks

import (
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/linux/bpf"
	"github.com/curiocloud/hoptrace/mark"
)

// encodedMark is the layout that package mark specifies.
type encodedMark struct {
	Flags, HopIndex uint8
	PacketID        uint16
	Tag             [2]uint32
	Checksum        uint32
}

const (
	// A valid mark has validFlags under validFlagMask.
	validFlags, validFlagMask = 0x81, 0x9F
	probeFlag                 = 0x40
	checksumOffset            = mark.Size - 4
)

// assembler adds the pieces that several programs share.
type assembler struct {
	*bpf.Builder
	*Hooks
}

func (a assembler) getGlobal(name string) bpf.Memory {
	return bpf.Global[globals](a.tables.globals).Field(name)
}

// computeChecksum returns the CRC-32C of the first 12 bytes of encoded.
func (a assembler) computeChecksum(encoded bpf.Memory) bpf.Value {
	checksum := a.Save(bpf.Constant(^uint32(0)))
	for offset := range checksumOffset {
		a.Set(checksum, a.getGlobal("ChecksumTable").Element(checksum.Xor(bpf.As[uint8](encoded, offset))).Xor(checksum.ShiftRight(8)))
	}
	return checksum.Xor(bpf.Constant(^uint32(0)))
}

func (a assembler) setChecksum(encoded bpf.Memory) {
	a.Block(func(bpf.Label) { a.SetBigEndian(bpf.As[uint32](encoded, checksumOffset), a.computeChecksum(encoded)) })
}

// validateMark restores the byte order of the ID fields of encoded, and jumps to corrupt where mark.Parse fails.
func (a assembler) validateMark(encoded bpf.Memory, corrupt bpf.Label) {
	fields := bpf.As[encodedMark](encoded, 0)
	hasTopBit := func(offset int) bpf.Condition { return bpf.As[uint8](encoded, offset).Mask(0x80).IsNot(0) }
	a.If(bpf.Not(hasTopBit(mark.PacketIDOffset)), func() { a.Set(fields.Field("PacketID"), fields.Field("PacketID").ReverseBytes(2)) })
	a.If(bpf.Not(hasTopBit(mark.TagOffset)), func() {
		first, second := bpf.As[uint32](encoded, mark.TagOffset), bpf.As[uint32](encoded, mark.TagOffset+4)
		saved := a.Save(first)
		a.Set(first, second.ReverseBytes(4))
		a.Set(second, saved.ReverseBytes(4))
	})
	a.JumpIf(corrupt, fields.Field("Flags").Mask(validFlagMask).IsNot(validFlags),
		bpf.Not(hasTopBit(mark.PacketIDOffset)), hasTopBit(mark.PacketIDOffset+mark.PacketIDSize-1),
		bpf.Not(hasTopBit(mark.TagOffset)), hasTopBit(mark.TagOffset+mark.TagSize-1))
	a.JumpIf(corrupt, a.computeChecksum(encoded).DiffersFrom(fields.Field("Checksum").BigEndian()))
}

// isFollowed reports whether socketMark, the skb->mark of a packet, has the index of a slot.
func (a assembler) isFollowed(socketMark bpf.Value) bpf.Condition {
	return socketMark.Mask(a.socketMarkMask).IsNot(0)
}

// openSlot stores the mark of event in the oldest slot, and that slot's index in skb->mark. Index 0 is never used.
func (a assembler) openSlot(event bpf.Memory) {
	a.Block(func(end bpf.Label) {
		visitCount, slotCount := a.FetchAndAdd(a.getGlobal("VisitCount"), bpf.Constant(1)), a.socketMarkMask>>a.getSocketMarkShift()
		index := a.Save(visitCount.Modulo(bpf.Constant(slotCount)).Plus(1))
		opened := bpf.LookupNumber[slot](a.Builder, a.tables.slots, index, end)
		a.Copy(opened.Field("fingerprint"), event.Field("fingerprint"))
		a.Copy(opened.Field("Mark"), event.Field("Mark"))
		a.Clear(opened.Field("CounterID"))
		next := bpf.DeclareZero[encodedMark](a.Builder)
		a.If(bpf.As[encodedMark](event.Field("Mark"), 0).Field("HopIndex").IsNot(mark.MaxHopIndex), func() {
			a.Copy(next, event.Field("Mark"))
			a.Set(next.Field("HopIndex"), next.Field("HopIndex").Plus(1))
			a.setChecksum(next)
		})
		a.Copy(opened.Field("NextMark"), next)
		a.Set(event.Field("SocketMark"), index.ShiftLeft(a.getSocketMarkShift()))
		a.Set(bpf.SocketBuffer("Mark"), bpf.SocketBuffer("Mark").Or(event.Field("SocketMark")))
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
	a.JumpIf(unmarked, bpf.Not(hasFingerprint(event, found)))
	return found
}

// hasFingerprint reports whether the packet that event describes can be that of found. IPv6 has an identification
// only in fragments, and only a first fragment has a sequence.
func hasFingerprint(event, found bpf.Memory) bpf.Condition {
	isCompatible := func(name string) bpf.Condition {
		return bpf.Any(event.Field(name).Equals(found.Field(name)), event.Field(name).Is(0), found.Field(name).Is(0))
	}
	return bpf.All(isCompatible("Identification"), isCompatible("Sequence"),
		bpf.Any(event.Field("Sequence").IsNot(0), found.Field("Sequence").Is(0), event.Field("FragmentOffset").IsNot(0)))
}

func (a assembler) setTime(event bpf.Memory) {
	a.Block(func(bpf.Label) { a.Set(event.Field("Time"), a.Call(asm.FnKtimeGetNs)) })
}

// reportEvent appends event to the ring buffer as kind, or counts it as lost.
func (a assembler) reportEvent(event bpf.Memory, kind EventKind) {
	a.Block(func(end bpf.Label) {
		a.Set(event.Field("Kind"), bpf.Constant(kind))
		a.JumpIf(end, a.Call(asm.FnRingbufOutput, bpf.Map(a.tables.events), event.Address(), bpf.Constant(event.Size()), bpf.Constant(0)).Is(0))
		a.AddAtomically(a.getGlobal("LostEventCount"), bpf.Constant(1))
	})
}
