package layout

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestNewTagSpaceIsAheadWhateverTheClockSays(t *testing.T) {
	for _, now := range []time.Time{{}, time.Unix(0, 0), time.Now(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)} {
		backup := TagRanges{{Start: 1 << 55, End: 1<<55 + 1000}}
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
		if err := DecodeMessage([]byte(EncodeNewTagSpace(TagRanges{{Start: backupEnd - 1000, End: backupEnd}}, 0, time.Time{})), &space); err != nil {
			t.Fatal(err)
		}
		if usedEnd := backupEnd + skip.TagCount + 1<<39; mark.Tag(space.GetBase()) < usedEnd {
			t.Fatalf("base = %d, expected at least %d, which the backup's cluster has reached", space.GetBase(), usedEnd)
		}
	}
}

// The tags of one pair overlap with a probability of 2^-15, so the test compares 8 million pairs.
func TestRestoresOfOneBackupShareNoID(t *testing.T) {
	const usedTagCount = 1 << 30
	spaces := make([]*pb.StoredTagSpace, 4096)
	for index := range spaces {
		spaces[index] = &pb.StoredTagSpace{}
		if err := DecodeMessage([]byte(EncodeNewTagSpace(TagRanges{{Start: 1 << 55, End: 1<<55 + 1000}}, 0, time.Now())), spaces[index]); err != nil {
			t.Fatal(err)
		}
	}
	slices.SortFunc(spaces, func(a, b *pb.StoredTagSpace) int { return cmp.Compare(a.GetBase(), b.GetBase()) })
	overlapCount := 0
	for index, space := range spaces[1:] {
		lower, tag := spaces[index], mark.Tag(space.GetBase())
		if space.GetBase()-lower.GetBase() >= usedTagCount {
			continue
		}
		overlapCount++
		if id := traceid.FormatWithSuffix(tag, FindIDSuffix(space, tag)); id == traceid.FormatWithSuffix(tag, FindIDSuffix(lower, tag)) {
			t.Errorf("two restores hand out the ID %s", id)
		}
	}
	if overlapCount == 0 {
		t.Error("no two restores share a tag, expected about 250 pairs")
	}
}
