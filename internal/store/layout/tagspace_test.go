package layout

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestNewTagSpaceIsAheadWhateverTheClockSays(t *testing.T) {
	for _, now := range []time.Time{{}, time.Unix(0, 0), time.Now(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)} {
		backup := TagRanges{{1 << 55, 1<<55 + 1000}}
		bases := map[uint64]bool{}
		for range 20 {
			var space pb.StoredTagSpace
			if err := DecodeMessage([]byte(EncodeNewTagSpace(backup, 0, now)), &space); err != nil {
				t.Fatal(err)
			}
			if base := mark.Tag(space.GetBase()); base < backup[0].End+restoreTagGap || base > mark.MaxTag/4*3 || bases[space.GetBase()] {
				t.Fatalf("clock %s: base = %d, expected a new value far above %d with space below the maximum", now, base, backup[0].End)
			}
			bases[space.GetBase()] = true
		}
	}
}

func TestRestorePassesTheSkipsAfterItsBackup(t *testing.T) {
	const backupEnd = 1 << 55
	for range 1000 {
		var skip TagSkip
		for range 16 {
			skip = skip.Extend(0)
		}
		var space pb.StoredTagSpace
		if err := DecodeMessage([]byte(EncodeNewTagSpace(TagRanges{{backupEnd - 1000, backupEnd}}, 0, time.Time{})), &space); err != nil {
			t.Fatal(err)
		}
		if usedEnd := backupEnd + skip.TagCount + 1<<39; mark.Tag(space.GetBase()) < usedEnd {
			t.Fatalf("base = %d, expected at least %d, which the backup's cluster has reached", space.GetBase(), usedEnd)
		}
	}
}

// One pair overlaps with a probability of 2^-15, so the test compares 8 million pairs.
func TestRestoresOfOneBackupShareNoTag(t *testing.T) {
	const usedTagCount = 1 << 30
	bases := make([]uint64, 4096)
	for index := range bases {
		var space pb.StoredTagSpace
		if err := DecodeMessage([]byte(EncodeNewTagSpace(TagRanges{{1 << 55, 1<<55 + 1000}}, 0, time.Now())), &space); err != nil {
			t.Fatal(err)
		}
		bases[index] = space.GetBase()
	}
	slices.Sort(bases)
	expectedfailure.Run(t, "two restores of one backup can, very rarely, hand out the same IDs", func(t testing.TB) {
		for index := 1; index < len(bases) && !t.Failed(); index++ {
			if distance := bases[index] - bases[index-1]; distance < usedTagCount {
				t.Errorf("two restores start %d tags apart, expected at least %d", distance, usedTagCount)
			}
		}
	})
}
