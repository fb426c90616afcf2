package archive_test

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
)

func TestObjectThatTheBucketLostIsReportedWithoutARead(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{"removed": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 10) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := newDirectoryBucket(t)
			s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: bucket}).nodes[0]
			traces := s.finishTraces(1)
			s.waitUntilArchived()
			s.checkTraces(traces)
			path := bucket.listPaths()[0]
			content, err := os.ReadFile(path)
			testrequire.NoError(t, err)
			testrequire.NoError(t, damage(path))
			s.waitUntil("the loss is reported", func() bool { return s.GetStatus().GetLostSegmentCount() == 1 })
			testrequire.NoError(t, os.WriteFile(path, content, 0o600))
			s.waitUntil("the object is found again", func() bool { return s.GetStatus().GetLostSegmentCount() == 0 })
			s.checkTraces(traces)
		})
	}
}

// listCountingBucket counts its listings, of which each sweep makes one.
type listCountingBucket struct {
	directoryBucket
	listCount *atomic.Int64
}

func (b listCountingBucket) List(ctx context.Context) ([]objects.Object, error) {
	b.listCount.Add(1)
	return b.directoryBucket.List(ctx)
}

func TestObjectThatIsCorruptedAtTheSameSizeIsReportedWithoutARead(t *testing.T) {
	t.Parallel()
	bucket := listCountingBucket{newDirectoryBucket(t), &atomic.Int64{}}
	s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: bucket}).nodes[0]
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	s.checkTraces(traces)
	changeFile(t, bucket.listPaths()[0], flipByteAt(50))
	expectedCount := bucket.listCount.Load() + 3
	s.waitUntil("two further sweeps have ended", func() bool { return bucket.listCount.Load() >= expectedCount })
	expectedfailure.Run(t, "an object that is corrupted without a change of its size is found only when it is read", func(t testing.TB) {
		if count := s.GetStatus().GetLostSegmentCount(); count != 1 {
			t.Errorf("%d segments are lost, expected 1", count)
		}
	})
	s.stop()
	s.start() // It has no cached blocks.
	s.waitUntil("a read reports the loss", func() bool {
		_, err := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), true)
		return err != nil && s.GetStatus().GetLostSegmentCount() == 1
	})
}
