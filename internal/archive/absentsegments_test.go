package archive_test

import (
	"os"
	"testing"

	"github.com/curiocloud/hoptrace/internal/archive"
	"github.com/curiocloud/hoptrace/internal/testrequire"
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
