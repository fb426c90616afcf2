package hooks

import (
	"github.com/cilium/ebpf/asm"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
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

func (a assembler) getGlobals() bpf.Memory { return bpf.Global[globals](a.tables.globals) }

func (a assembler) getGlobal(name string) bpf.Memory { return a.getGlobals().Field(name) }

// hideFromVerifier makes the verifier forget the known bytes of variable, which must be initialized. That of Linux 6.1 follows the rest
// of a program once for each combination of them, and the parser leaves hundreds. It copies 0 bytes, which the verifier takes for up to all.
func (a assembler) hideFromVerifier(variable bpf.Memory) {
	a.Run(asm.FnProbeReadKernel, variable.Address(), a.getGlobal("Zero").Mask(1).Times(uint32(variable.Size())), variable.Address())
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

func (a assembler) setTime(event bpf.Memory) {
	a.Block(func(bpf.Label) { a.Set(event.Field("Time"), a.Call(asm.FnKtimeGetNs)) })
}

// reportEvent appends event to the ring buffer as kind, or counts it as lost.
func (a assembler) reportEvent(event bpf.Memory, kind EventKind) {
	a.Block(func(end bpf.Label) { a.tryReportEvent(event, kind, end) })
}

// tryReportEvent is reportEvent that jumps to reported unless the ring buffer is full.
func (a assembler) tryReportEvent(event bpf.Memory, kind EventKind, reported bpf.Label) {
	a.Block(func(bpf.Label) {
		a.Set(event.Field("Kind"), bpf.Constant(kind))
		a.JumpIf(reported, a.Call(asm.FnRingbufOutput, bpf.Map(a.tables.events), event.Address(), bpf.Constant(event.Size()), bpf.Constant(0)).Is(0))
		a.AddAtomically(a.getGlobal("LostEventCount"), bpf.Constant(1))
	})
}
