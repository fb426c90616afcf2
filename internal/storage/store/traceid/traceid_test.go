package traceid

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/mark"
)

func TestIDsRoundTrip(t *testing.T) {
	for _, test := range []struct {
		tag        mark.Tag
		suffix     Suffix
		expectedID string
	}{
		{33, 0, "11"},
		{33, 2, "0000000000011000002"},
		{mark.MaxTag, 0, "3zzzzzzzzzzzz"},
		{mark.MaxTag, 1<<suffixBits - 1, "3zzzzzzzzzzzzzzzzzz"},
	} {
		id := FormatWithSuffix(test.tag, test.suffix)
		tag, suffix, valid := ParseWithSuffix(strings.ToUpper(id))
		if id != test.expectedID || tag != test.tag || suffix != test.suffix || !valid {
			t.Errorf("ID %q gives tag %d, suffix %d and valid = %t, expected %+v", id, tag, suffix, valid, test)
		}
	}
}

func TestMalformedIDsAreRefused(t *testing.T) {
	for _, id := range []string{"", "0", "u", "4000000000000", "0000000000011000000", "0000000000000000002", "000000000001100000u", "3zzzzzzzzzzzzzzzzz"} {
		if _, valid := Parse(id); valid {
			t.Errorf("ID %q is valid, expected a refusal", id)
		}
	}
}
