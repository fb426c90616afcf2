package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// A lost cluster that starts again, or a restore drill, shares its location with a cluster that still archives.
func TestRecentSegmentsOfAnotherClusterAreKept(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	config := archive.Config{Retention: 30 * day, EvidenceRetention: 7 * day, Interval: 10 * time.Millisecond}
	s, other := startCluster(t, 1, config).nodes[0], startCluster(t, 1, config).nodes[0]
	s.finishTraces(1)
	s.waitUntil("the archive has its start_time", func() bool { return s.readHead().StartTime != nil })
	s.restartAfter(40 * day)
	other.restartAfter(40 * day)
	other.finishTraces(1)
	other.waitUntilArchived()
	other.stop()
	testrequire.NoError(t, os.CopyFS(s.getSegmentDirectory(), os.DirFS(other.getSegmentDirectory())))
	path := filepath.Join(s.getSegmentDirectory(), filepath.Base(other.listSegmentFiles()[0]))
	time.Sleep(150 * s.config.Interval) // The expiry runs every 60 intervals.
	if !slices.Contains(s.listSegmentFiles(), path) {
		t.Fatalf("segments = %v, expected %s, whose trace is within both retentions", s.listSegmentFiles(), path)
	}
	s.restartAfter(31 * day)
	s.waitUntil("the expired segment is removed", func() bool { return len(s.listSegmentFiles()) == 0 })
}

func TestSegmentsFromBeforeARestoreExpire(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	original := startCluster(t, 1, archive.Config{Retention: 40 * day}).nodes[0]
	for _, age := range []time.Duration{35 * day, 29 * day, 0} {
		original.finishTraceAt(time.Now().Add(-age), time.Now().Add(-age))
	}
	backup := original.createBackup()
	original.stop()
	paths := original.listSegmentFiles()
	if len(paths) != 3 {
		t.Fatalf("segments = %v, expected 3", paths)
	}
	changeFile(t, paths[2], func(content []byte) []byte { return content[:len(content)/2] })
	for _, location := range []string{"disk", "bucket"} {
		t.Run(location, func(t *testing.T) {
			t.Parallel()
			s := newCluster(t, storetest.NewConfig(t), 1, archive.Config{Retention: 30 * day, Interval: 10 * time.Millisecond}).nodes[0]
			directory := s.getSegmentDirectory()
			if location == "bucket" {
				directory = t.TempDir()
				files, err := objects.OpenDirectory(directory, 0)
				testrequire.NoError(t, err)
				s.config.Objects = struct{ objects.Store }{&objects.Replicated{Local: files, ListPeers: func() []string { return nil }}}
			}
			testrequire.NoError(t, os.CopyFS(directory, os.DirFS(original.getSegmentDirectory())))
			listRemaining := func() []string {
				return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
					_, err := os.Stat(filepath.Join(directory, filepath.Base(path)))
					return err != nil
				})
			}
			s.start()
			time.Sleep(150 * s.config.Interval) // The expiry runs every 60 intervals.
			if remaining := listRemaining(); len(remaining) != 3 {
				t.Fatalf("segments before the restore = %v, expected all 3", remaining)
			}
			s.restoreBackup(backup)
			s.waitUntil("the archive has its start_time", func() bool { return s.readHead().StartTime != nil })
			s.restartAfter(29 * day)
			time.Sleep(150 * s.config.Interval)
			if remaining := listRemaining(); len(remaining) != 3 {
				t.Fatalf("segments within the retention = %v, expected all 3, whatever the times of their traces", remaining)
			}
			s.restartAfter(day)
			s.waitUntil("the expired segments are removed", func() bool { return len(listRemaining()) == 0 })
		})
	}
}
