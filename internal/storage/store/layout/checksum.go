package layout

import (
	"encoding/binary"
	"errors"
	"hash/crc64"
	"math/bits"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ChecksumSize is the size of the trailer of every value but that of FormatKey: the CRC-64 of the key and the value.
const ChecksumSize = 8

// ErrDamaged is returned for stored data that cannot be decoded, or has no intact copy.
var ErrDamaged = errors.New("the stored data is damaged")

// LostValue replaces a value of which no copy passes its checksum. No decoder accepts it. As an ActiveValue it has version 1.
const LostValue = "\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00no intact copy"

func computeChecksum(key, value []byte) uint64 { return updateCRC(updateCRC(0, key), value) }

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

// CorrectBitError returns key and stored after the correction of one flipped bit in either. The chance that it accepts
// any other damage is their number of bits divided by 2^64.
func CorrectBitError(key, stored []byte) (correctedKey, corrected []byte, isCorrected bool) {
	size := len(stored) - ChecksumSize
	if size < 0 {
		return nil, nil, false
	}
	syndrome, content := computeChecksum(key, stored[:size])^binary.LittleEndian.Uint64(stored[size:]), slices.Concat(key, stored[:size])
	isCorrected = bits.OnesCount64(syndrome) == 1 // The bit is in the trailer.
	// A CRC is linear: remainder is the syndrome of an error in the bit at index.
	for index, remainder := 8*len(content)-1, uint64(crc64.ECMA); index >= 0 && !isCorrected; index, remainder = index-1, remainder>>1^remainder&1*crc64.ECMA {
		if isCorrected = remainder == syndrome; isCorrected {
			content[index/8] ^= 1 << (index % 8)
		}
	}
	if !isCorrected {
		return nil, nil, false
	}
	return content[:len(key):len(key)], AppendChecksum(content[:len(key)], content[len(key):]), true
}

// NewCorrector returns a function that takes every stored entry, in the order of revisions. It corrects a flipped bit of
// the entry in place, and reports whether it did.
func NewCorrector() func(entry *mvccpb.KeyValue) (isCorrected bool) {
	hasChecksums := false
	return func(entry *mvccpb.KeyValue) (isCorrected bool) {
		// The values before ChecksumStartKey have no checksum, and the search for a bit in each would take long.
		if !hasChecksums && len(entry.Value) != ChecksumSize {
			return false
		}
		if _, isIntact := StripChecksum(entry.Key, entry.Value); !isIntact {
			var key, value []byte
			if key, value, isCorrected = CorrectBitError(entry.Key, entry.Value); isCorrected {
				entry.Key, entry.Value = key, value
			}
		}
		hasChecksums = hasChecksums || string(entry.Key) == ChecksumStartKey
		return isCorrected
	}
}
