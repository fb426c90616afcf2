package layout

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc64"
	"math/bits"
	"slices"
)

// ChecksumSize is the size of the trailer of every value but that of FormatKey: the CRC-64 of the key and the value.
const ChecksumSize = 8

// ErrDamaged is returned for stored data that cannot be decoded, or has no intact copy.
var ErrDamaged = errors.New("the stored data is damaged")

// LostValue replaces a value of which no copy passes its checksum. No decoder accepts it. As an ActiveValue it has version 1.
const LostValue = "\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00no intact copy"

var checksumTable = crc64.MakeTable(crc64.ECMA)

func computeChecksum(key, value []byte) uint64 {
	return crc64.Update(crc64.Checksum(key, checksumTable), checksumTable, value)
}

// AppendChecksum returns the stored form of value. It does not modify value.
func AppendChecksum(key, value []byte) []byte {
	return binary.LittleEndian.AppendUint64(slices.Clip(value), computeChecksum(key, value))
}

// StripChecksum is the inverse of AppendChecksum.
func StripChecksum(key, stored []byte) (value []byte, isIntact bool) {
	size := len(stored) - ChecksumSize
	if size < 0 || computeChecksum(key, stored[:size]) != binary.LittleEndian.Uint64(stored[size:]) {
		return nil, false
	}
	return stored[:size:size], true
}

// CorrectBitError is StripChecksum for a stored value in which exactly one bit has flipped. The chance that it accepts
// any other damage is the number of bits in stored divided by 2^64.
func CorrectBitError(key, stored []byte) (value []byte, isCorrected bool) {
	size := len(stored) - ChecksumSize
	if size < 0 {
		return nil, false
	}
	syndrome := computeChecksum(key, stored[:size]) ^ binary.LittleEndian.Uint64(stored[size:])
	if bits.OnesCount64(syndrome) == 1 { // The bit is in the trailer.
		return stored[:size:size], true
	}
	// A CRC is linear: remainder is the syndrome of an error in the bit at index.
	for index, remainder := 8*size-1, uint64(crc64.ECMA); index >= 0; index, remainder = index-1, remainder>>1^remainder&1*crc64.ECMA {
		if remainder == syndrome {
			value = bytes.Clone(stored[:size])
			value[index/8] ^= 1 << (index % 8)
			return value, true
		}
	}
	return nil, false
}
