package evidence

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
)

func TestSequenceSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set sequenceSet
		var expected [70]bool
		for range rapid.IntRange(0, 12).Draw(t, "span count") {
			first := rapid.Uint32Range(0, 60).Draw(t, "first")
			added := span{first, first + rapid.Uint32Range(0, 8).Draw(t, "count")}
			set = set.add(added)
			for sequence := added.first; sequence < added.end; sequence++ {
				expected[sequence] = true
			}
		}
		for sequence, isExpected := range expected {
			if set.contains(uint32(sequence)) != isExpected {
				t.Fatalf("%v: contains(%d) = %t", set, sequence, !isExpected)
			}
		}
		if int(set.countPrefix()) != slices.Index(expected[:], false) || !slices.Equal(newSequenceSet(set.encode()), set) {
			t.Fatalf("%v: prefix = %d, read back as %v", set, set.countPrefix(), newSequenceSet(set.encode()))
		}
	})
}
