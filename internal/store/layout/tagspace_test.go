package layout

import (
	"testing"
	"time"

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
