package ovs

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/curiocloud/hoptrace/mark"
)

// operation selects a subroutine of arithmeticTable. OpenFlow has no XOR, so the subroutines build it from matches.
type operation uint32

const (
	// invertOperand inverts the low operandBitCount bits of the scratch register.
	invertOperand operation = iota
	// divideBit shifts one bit of the dividend byte into the remainder, which is in the argument register.
	divideBit
	// endValidProbe ends the pipeline if the remainder is that of a valid mark.
	endValidProbe
	// clearActionSet is needed before an exit, after which Open vSwitch still executes the action set.
	clearActionSet
	// selectSizeRange calls checkSize for an output to a tunnel whose path may have no room for the mark.
	selectSizeRange
	// checkSize compares the frame with the sizeRange that has the operand as its index, and calls removeMark.
	checkSize
	// removeMark removes the mark if the frame exceeds only the first of the two sizes.
	removeMark
)

// The layout of the scratch register in arithmeticTable.
const (
	operandBitCount = 4
	dividendOffset  = 8
	operationOffset = 28
)

const checksumSize = crc32.Size

// formatSubfield names bitCount bits of field, from offset on. Bit 0 is the least significant.
func formatSubfield(field string, offset, bitCount int) string {
	return fmt.Sprintf("%s[%d..%d]", field, offset, offset+bitCount-1)
}

func formatMove(source string, sourceOffset int, destination string, destinationOffset, bitCount int) string {
	return "move:" + formatSubfield(source, sourceOffset, bitCount) + "->" + formatSubfield(destination, destinationOffset, bitCount)
}

func (p pipeline) formatSelection(selected operation) string {
	return fmt.Sprintf("load:%d->%s", selected, formatSubfield(p.formatScratch(), operationOffset, 32-operationOffset))
}

// formatOperationMatch also matches the bits of operandMask in the scratch register.
func (p pipeline) formatOperationMatch(selected operation, operand, operandMask uint32) string {
	return fmt.Sprintf("%s=%#x/%#x", p.formatScratch(), uint32(selected)<<operationOffset|operand, 0xF<<operationOffset|operandMask)
}

// listInversionActions inverts the bits of field that are set in the big-endian mask.
func (p pipeline) listInversionActions(field string, mask []byte) []string {
	isSet := func(bit int) bool { return bit < 8*len(mask) && mask[len(mask)-1-bit/8]>>(bit%8)&1 != 0 }
	actions := []string{p.formatSelection(invertOperand)}
	for offset := 0; offset < 8*len(mask); {
		bitCount := 0
		for bitCount < operandBitCount && isSet(offset+bitCount) {
			bitCount++
		}
		if bitCount > 0 {
			actions = append(actions, formatMove(field, offset, p.formatScratch(), 0, bitCount), p.formatResubmit(arithmeticTable),
				formatMove(p.formatScratch(), 0, field, offset, bitCount))
		}
		offset += max(bitCount, 1)
	}
	return actions
}

func (p pipeline) listArithmeticFlows() []string {
	const operandMask = 1<<operandBitCount - 1
	scratch, remainder := p.formatScratch(), p.formatArgument()
	var flows []string
	for operand := range uint32(operandMask + 1) {
		flows = append(flows, p.formatFlow(arithmeticTable, p.formatOperationMatch(invertOperand, operand, operandMask),
			fmt.Sprintf("load:%d->%s", operand^operandMask, formatSubfield(scratch, 0, operandBitCount))))
	}
	shift := []string{
		formatMove(remainder, 1, remainder, 0, 31), formatMove(scratch, dividendOffset, remainder, 31, 1),
		formatMove(scratch, dividendOffset+1, scratch, dividendOffset, 7),
	}
	subtraction := p.listInversionActions(remainder, binary.BigEndian.AppendUint32(nil, crc32.Castagnoli))
	divisionMatch := p.formatOperationMatch(divideBit, 0, 0) + "," + remainder
	// A CRC is affine, so every message followed by its checksum leaves the checksum of the zero message.
	validRemainder := crc32.Checksum(make([]byte, mark.Size-checksumSize), crc32.MakeTable(crc32.Castagnoli))
	return append(flows,
		p.formatFlow(arithmeticTable, divisionMatch+"=0/1", shift...),
		p.formatFlow(arithmeticTable, divisionMatch+"=1/1", slices.Concat(shift, subtraction, []string{p.formatSelection(divideBit)})...),
		p.formatFlow(arithmeticTable, fmt.Sprintf("%s,%s=%#x", p.formatOperationMatch(endValidProbe, 0, 0), remainder, validRemainder),
			p.formatSelection(clearActionSet), p.formatResubmit(arithmeticTable), "exit"),
		p.formatFlow(arithmeticTable, p.formatOperationMatch(clearActionSet, 0, 0), "clear_actions"))
}

// listIncrementFlows returns the flows that increment the hop index. A CRC is linear, so the bits that change depend
// only on the number of trailing ones in the hop index, and a corrupt mark stays corrupt.
func (p pipeline) listIncrementFlows() []string {
	field := p.formatMarkField()
	flows := []string{p.formatFlow(incrementTable, "priority=1,"+p.formatMarkMatch(hopIndexOffset, []byte{mark.MaxHopIndex}, []byte{0xFF}), "delete_field:"+field)}
	for carryCount := range bits.Len(mark.MaxHopIndex) {
		lowBits := uint8(1<<carryCount - 1)
		changedBits := make([]byte, mark.Size)
		subtle.XORBytes(changedBits, mark.Mark{HopIndex: lowBits}.Append(nil), mark.Mark{HopIndex: lowBits + 1}.Append(nil))
		match := p.formatMarkMatch(hopIndexOffset, []byte{lowBits}, []byte{lowBits<<1 | 1})
		flows = append(flows, p.formatFlow(incrementTable, "priority=1,"+match, p.listInversionActions(field, changedBits)...))
	}
	return flows
}

// listProbeFlows returns the flows that end a probe, one for each byte order of the two ID fields. They verify the
// checksum, because corruption can set the probe flag on a tenant's packet. That packet goes on with its mark unchanged.
func (p pipeline) listProbeFlows() []string {
	probeFlags := mark.Mark{Probe: true}.Append(nil)[0]
	flushFlag := mark.Mark{Probe: true, Flush: true}.Append(nil)[0] ^ probeFlags
	var flows []string
	for reversedFields := range 4 {
		value, mask := [mark.Size]byte{probeFlags}, [mark.Size]byte{^flushFlag}
		// byteOffsets is the order of division. The CRC is reflected, so it takes its own last byte first.
		byteOffsets := make([]int, mark.Size)
		for offset := range byteOffsets {
			byteOffsets[offset] = offset
		}
		slices.Reverse(byteOffsets[mark.Size-checksumSize:])
		for index, field := range []struct{ offset, size int }{{mark.PacketIDOffset, mark.PacketIDSize}, {mark.TagOffset, mark.TagSize}} {
			if mask[field.offset] = 0x80; reversedFields>>index&1 != 0 {
				slices.Reverse(byteOffsets[field.offset:][:field.size])
			} else {
				value[field.offset] = 0x80
			}
		}
		flows = append(flows, p.formatFlow(incrementTable, "priority=2,"+p.formatMarkMatch(0, value[:], mask[:]), p.listVerificationActions(byteOffsets)...))
	}
	return flows
}

// listVerificationActions takes at most 770 of the 4,096 resubmits that Open vSwitch allows a packet.
func (p pipeline) listVerificationActions(byteOffsets []int) []string {
	field, remainder := p.formatMarkField(), p.formatArgument()
	actions := []string{"push:" + remainder, p.formatSelection(divideBit)}
	for index, byteOffset := range byteOffsets {
		bitOffset := 8 * (mark.Size - 1 - byteOffset)
		if index < checksumSize { // The first bytes only fill the remainder.
			actions = append(actions, formatMove(field, bitOffset, remainder, 8*index, 8))
			continue
		}
		actions = append(actions, formatMove(field, bitOffset, p.formatScratch(), dividendOffset, 8))
		actions = append(actions, slices.Repeat([]string{p.formatResubmit(arithmeticTable)}, 8)...)
	}
	return append(actions, p.formatSelection(endValidProbe), p.formatResubmit(arithmeticTable), "pop:"+remainder)
}
