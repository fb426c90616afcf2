// Package mark encodes and parses the trace mark that a tunnel header carries.
//
// A mark is Size bytes:
//
//	0      flags: trace bit 0x80, probe 0x40, flush 0x20; the low 4 bits are the version, 1
//	1      hop index of the receiver
//	2..3   packet ID field
//	4..11  trace tag field
//	12..15 CRC-32C of bytes 0..11 with both fields in network byte order
//
// In each ID field the top bit of the first byte is 1 and the top bit of the last byte is 0. A device that reverses
// the bytes of a field also reverses those two bits, so Parse restores the value, and the checksum still matches.
package mark

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
)

// Tag identifies a trace. It is never reused, and lies in 1..MaxTag.
type Tag uint64

// PacketID identifies a packet within a trace. It lies in 0..MaxPacketID.
type PacketID uint16

// Sizes and limits of the encoding.
const (
	Size                 = 16
	MaxTag      Tag      = 1<<62 - 1
	MaxPacketID PacketID = 1<<14 - 1
	MaxHopIndex          = 255
)

// The positions of the ID fields in an encoded mark.
const (
	PacketIDOffset = 2
	PacketIDSize   = 2
	TagOffset      = 4
	TagSize        = 8
)

// The class and type that identify a mark, as a non-critical Geneve option (RFC 8926) and as an NSH
// variable-length context header (RFC 8300). The class is in the experimental range of both registries.
const (
	OptionClass = 0xFFF6
	OptionType  = 0x01
)

// The Geneve protocol type and the NSH next protocol of a probe's Ethernet frame. Both are experimental values, so an
// endpoint that knows nothing of marks discards the packet.
const (
	ProbeProtocolType = 0x88B5
	ProbeNextProtocol = 0xFE
)

const (
	checksumOffset = 12
	traceBit       = 0x80
	probeBit       = 0x40
	flushBit       = 0x20
	version        = 0x01
)

// ErrCorrupt is returned by Parse for bytes that are not a valid mark.
var ErrCorrupt = errors.New("mark has an invalid length, version or checksum")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Mark is a decoded trace mark.
type Mark struct {
	Tag      Tag
	PacketID PacketID
	// HopIndex is the number of hops that the packet has passed.
	HopIndex uint8
	// Probe is set on a synthetic packet, which must not reach a guest, leave the cloud or create state.
	Probe bool
	// Flush is set on the last packet before marking ends or pauses. Each hop then reports at once.
	Flush bool
}

// Append appends the Size bytes of m to buffer. Bits of Tag and PacketID above their maxima are ignored.
func (m Mark) Append(buffer []byte) []byte {
	flags := byte(traceBit | version)
	if m.Probe {
		flags |= probeBit
	}
	if m.Flush {
		flags |= flushBit
	}
	start := len(buffer)
	buffer = append(buffer, flags, m.HopIndex)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(encodeField(uint64(m.PacketID), PacketIDSize)))
	buffer = binary.BigEndian.AppendUint64(buffer, encodeField(uint64(m.Tag), TagSize))
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// Parse decodes encoded, in which either ID field may have its bytes reversed.
func Parse(encoded []byte) (Mark, error) {
	if len(encoded) != Size || encoded[0]&^(probeBit|flushBit) != traceBit|version {
		return Mark{}, ErrCorrupt
	}
	packetField := binary.BigEndian.Uint16(encoded[PacketIDOffset:])
	if packetField>>15 == 0 {
		packetField = bits.ReverseBytes16(packetField)
	}
	tagField := binary.BigEndian.Uint64(encoded[TagOffset:])
	if tagField>>63 == 0 {
		tagField = bits.ReverseBytes64(tagField)
	}
	canonical := [checksumOffset]byte{encoded[0], encoded[1]}
	binary.BigEndian.PutUint16(canonical[PacketIDOffset:], packetField)
	binary.BigEndian.PutUint64(canonical[TagOffset:], tagField)
	if packetField&0x8080 != 0x8000 || tagField&(1<<63|0x80) != 1<<63 ||
		computeChecksum(canonical[:]) != binary.BigEndian.Uint32(encoded[checksumOffset:]) {
		return Mark{}, ErrCorrupt
	}
	return Mark{
		Tag:      Tag(decodeField(tagField, TagSize)),
		PacketID: PacketID(decodeField(uint64(packetField), PacketIDSize)),
		HopIndex: encoded[1],
		Probe:    encoded[0]&probeBit != 0,
		Flush:    encoded[0]&flushBit != 0,
	}, nil
}

// encodeField inserts the two byte order bits into value, for a field of size bytes.
func encodeField(value uint64, size int) uint64 {
	topBit := uint64(1) << (8*size - 1)
	return topBit | (value>>7<<8)&(topBit-1) | value&0x7F
}

func decodeField(field uint64, size int) uint64 {
	topBit := uint64(1) << (8*size - 1)
	return (field&^topBit)>>8<<7 | field&0x7F
}

// computeChecksum returns the CRC-32C of data. crc32.Checksum was rejected: its argument escapes to the heap.
func computeChecksum(data []byte) uint32 {
	checksum := ^uint32(0)
	for _, value := range data {
		checksum = checksumTable[byte(checksum)^value] ^ checksum>>8
	}
	return ^checksum
}
