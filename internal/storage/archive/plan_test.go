package archive

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestMergesKeepTheManifestSmallAndRewriteLittle(t *testing.T) {
	const secondCount = 40_000
	for _, test := range []struct {
		name                 string
		segmentBytes         int64
		maxSpan              time.Duration
		maxCount, maxRewrite int64
	}{
		{"one trace a second", 1300, 45 * time.Hour, 64, 6},
		{"220 traces a second", 300 << 10, 45 * time.Hour, 230, 3},
		{"5,000 traces a second", 7 << 20, 45 * time.Hour, 2600, 1},
		{"a short retention", 1300, 40 * time.Second, 2100, 3},
	} {
		var segments []*pb.Segment
		var rewrittenBytes int64
		finalCount := 0 // Leaving out old segments keeps the test quick.
		for second := range int64(secondCount) {
			segments = append(segments, &pb.Segment{
				FirstPosition: uint64(second), EndPosition: uint64(second + 1), Size: test.segmentBytes, FirstRetentionStart: second * 1000, RetentionStart: second * 1000,
			})
			plan := func() []*pb.Segment {
				return planMerge(segments, test.maxSpan.Milliseconds(), func(*pb.Segment) bool { return false })
			}
			for sources := plan(); len(sources) > 0; sources = plan() {
				first, last := sources[0], sources[len(sources)-1]
				merged := &pb.Segment{FirstPosition: first.FirstPosition, EndPosition: last.EndPosition, FirstRetentionStart: first.FirstRetentionStart, RetentionStart: last.RetentionStart}
				for _, source := range sources {
					merged.Size += source.GetSize()
				}
				if span := merged.RetentionStart - merged.FirstRetentionStart; len(sources) < 2 || span > test.maxSpan.Milliseconds() || merged.Size > 3*finalBytes {
					t.Fatalf("%s: %d segments are merged into %v", test.name, len(sources), merged)
				}
				index := slices.Index(segments, first)
				segments, rewrittenBytes = slices.Replace(segments, index, index+len(sources), merged), rewrittenBytes+merged.Size
			}
			if len(segments) > 100 {
				segments, finalCount = segments[1:], finalCount+1
			}
		}
		if count := int64(finalCount + len(segments)); count > test.maxCount || rewrittenBytes > test.maxRewrite*secondCount*test.segmentBytes {
			t.Errorf("%s: %d segments, and each byte is rewritten %.1f times, expected at most %d and %d",
				test.name, count, float64(rewrittenBytes)/float64(secondCount*test.segmentBytes), test.maxCount, test.maxRewrite)
		}
	}
}

func TestEstimateGrowth(t *testing.T) {
	const day, bytesPerHour = 24 * time.Hour, 1000
	now := time.Now()
	for age, expected := range map[time.Duration]float64{2 * time.Hour: 24 * bytesPerHour, 10 * day: 24 * bytesPerHour, 30 * day: 0} {
		var segments []*pb.Segment
		for start := now.Add(-age); start.Before(now); start = start.Add(time.Hour) {
			segments = append(segments, &pb.Segment{Size: bytesPerHour, FirstRetentionStart: start.UnixMilli(), RetentionStart: start.Add(time.Hour).UnixMilli() - 1})
		}
		if growth := estimateGrowth(segments, now, 30*day); math.Abs(growth-expected) > 1 {
			t.Errorf("an archive of age %s grows by %.0f bytes a day, expected %.0f", age, growth, expected)
		}
	}
}
