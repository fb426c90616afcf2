package store

import (
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCombinerWaitsOnlyForAsManyBatchesAsRecentTicksHad(t *testing.T) {
	t.Parallel()
	var counts tickCounts
	// Each tick has b for a batch and h for a heartbeat. B is a batch after which the leader does not wait.
	for tickIndex, expected := range []string{"b", "b", "bbb", "bbB", "bb", "bbB", "hbbb", "bbBB", "bbbB"} {
		var actual []byte
		for index, kind := range []byte(expected) {
			part, now := &pb.WritePart{Commands: []byte{0}}, time.Unix(1, 0).Add(time.Duration(tickIndex)*batchInterval+time.Duration(index-1)*time.Millisecond)
			if kind == 'h' {
				part = &pb.WritePart{Heartbeat: &pb.BackupValue{}}
			} else {
				kind = 'b'
			}
			if counts.addPart(now, part) {
				kind = 'B'
			}
			actual = append(actual, kind)
		}
		if string(actual) != expected {
			t.Errorf("tick %d = %s, expected %s", tickIndex, actual, expected)
		}
	}
}
