// Package traceid converts between the tag of a trace and its ID.
package traceid

import (
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/mark"
)

// alphabet is Crockford's base 32.
const alphabet = "0123456789abcdefghjkmnpqrstvwxyz"

// Format returns the ID of the trace with tag.
func Format(tag mark.Tag) string {
	var digits []byte
	for ; tag > 0; tag >>= 5 {
		digits = append(digits, alphabet[tag&31])
	}
	slices.Reverse(digits)
	return string(digits)
}

// Parse is the inverse of Format. It accepts any letter case.
func Parse(id string) (tag mark.Tag, valid bool) {
	for _, character := range strings.ToLower(id) {
		digit := strings.IndexRune(alphabet, character)
		if digit < 0 || tag > mark.MaxTag>>5 {
			return 0, false
		}
		tag = tag<<5 | mark.Tag(digit)
	}
	return tag, tag > 0
}
