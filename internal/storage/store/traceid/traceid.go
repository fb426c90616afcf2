// Package traceid converts between the tag of a trace and its ID.
//
// An ID is the tag in Crockford's base 32. Two restores of one backup know nothing of each other, so their tags can
// coincide. The ID of a trace that a restored store has created therefore ends in that restore's random Suffix.
package traceid

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/mark"
)

const (
	alphabet = "0123456789abcdefghjkmnpqrstvwxyz"
	// maxTagLength is the number of digits of mark.MaxTag. The tag is padded to it before a suffix.
	maxTagLength = 13
	suffixLength = 6
	suffixBits   = 5 * suffixLength
)

// Suffix is the end of an ID, or 0 for none.
type Suffix uint32

// NewSuffix returns a random Suffix other than 0.
func NewSuffix() Suffix { return 1 + rand.N[Suffix](1<<suffixBits-1) }

// Format returns the ID without a suffix. It identifies the trace with tag within its cluster.
func Format(tag mark.Tag) string { return formatNumber(uint64(tag), 0) }

// FormatWithSuffix returns the ID of the trace with tag and suffix.
func FormatWithSuffix(tag mark.Tag, suffix Suffix) string {
	if suffix == 0 {
		return Format(tag)
	}
	return formatNumber(uint64(tag), maxTagLength) + formatNumber(uint64(suffix), suffixLength)
}

func formatNumber(number uint64, minLength int) string {
	var digits []byte
	for ; number > 0 || len(digits) < minLength; number >>= 5 {
		digits = append(digits, alphabet[number&31])
	}
	slices.Reverse(digits)
	return string(digits)
}

// Parse is ParseWithSuffix without the suffix.
func Parse(id string) (tag mark.Tag, valid bool) {
	tag, _, valid = ParseWithSuffix(id)
	return tag, valid
}

// ParseWithSuffix is the inverse of FormatWithSuffix. It accepts any letter case.
func ParseWithSuffix(id string) (tag mark.Tag, suffix Suffix, valid bool) {
	if len(id) == maxTagLength+suffixLength {
		suffixValue, isSuffixValid := parseNumber(id[maxTagLength:])
		if !isSuffixValid {
			return 0, 0, false
		}
		id, suffix = id[:maxTagLength], Suffix(suffixValue)
	}
	tag, valid = parseNumber(id)
	return tag, suffix, valid
}

// parseNumber accepts the numbers from 1 to mark.MaxTag.
func parseNumber(digits string) (number mark.Tag, valid bool) {
	for _, character := range strings.ToLower(digits) {
		digit := strings.IndexRune(alphabet, character)
		if digit < 0 || number > mark.MaxTag>>5 {
			return 0, false
		}
		number = number<<5 | mark.Tag(digit)
	}
	return number, number > 0
}
