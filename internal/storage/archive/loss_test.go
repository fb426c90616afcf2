package archive_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// shortInterval confirms a loss after 1.2 s.
const shortInterval = 20 * time.Millisecond

// directoryBucket is a bucket whose objects are the files in path.
type directoryBucket struct {
	objects.Store
	path string
}

func newDirectoryBucket(t *testing.T) directoryBucket {
	path := t.TempDir()
	files, err := objects.OpenDirectory(path, 0)
	testrequire.NoError(t, err)
	return directoryBucket{&objects.Replicated{Local: files, ListPeers: func() []string { return nil }}, path}
}

func (b directoryBucket) Location() string { return "https://127.0.0.1" + b.path }

func (b directoryBucket) listPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(b.path, "[^.]*")) // The pattern is valid.
	return paths
}

// moveAway moves the files at paths to another directory, until moveBack is called.
func moveAway(t *testing.T, paths ...string) (moveBack func()) {
	directory := t.TempDir()
	for _, path := range paths {
		testrequire.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	return func() {
		for _, path := range paths {
			testrequire.NoError(t, os.Rename(filepath.Join(directory, filepath.Base(path)), path))
		}
	}
}

func (n *testNode) resubmitTrace(trace *pb.Trace) (*pb.Trace, bool, error) {
	return n.submitTrace(n.t.Context(), newSubmission("vm-1", "tenant-1", trace.GetRequest().GetNote()))
}

func TestAControllerWithAnotherLocationConcludesNoLoss(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"disks", "another bucket"} {
		t.Run(location, func(t *testing.T) {
			t.Parallel()
			bucket := newDirectoryBucket(t)
			cluster := startCluster(t, 3, archive.Config{Interval: shortInterval, Objects: bucket})
			s, writer := cluster.nodes[0], cluster.nodes[1]
			traces := writer.finishTraces(1)
			writer.waitUntilArchived()
			s.stop()
			mistyped := newDirectoryBucket(t)
			if s.config.Objects = mistyped; location == "disks" {
				s.config.Objects = nil
			}
			testrequire.NoError(t, os.RemoveAll(s.config.Directory))
			s.start()
			traces = append(traces, writer.finishTraces(1)...)
			for end := time.Now().Add(100 * shortInterval); time.Now().Before(end); {
				_, readErr := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), false)
				_, _, listErr := s.ListTraces(t.Context(), archive.Query{Limit: 10})
				_, _, submitErr := s.resubmitTrace(traces[0])
				for _, err := range []error{readErr, listErr, submitErr} {
					if !errors.Is(err, store.ErrUnavailable) {
						t.Fatalf("error = %v, expected ErrUnavailable", err)
					}
				}
			}
			writer.waitUntilArchived()
			writer.checkTraces(traces)
			if paths := mistyped.listPaths(); len(paths) > 0 {
				t.Errorf("the other bucket has %v, expected nothing", paths)
			}
		})
	}
}

func TestASegmentThatStayedInAnEarlierBucketIsMissing(t *testing.T) {
	t.Parallel()
	earlier, later := newDirectoryBucket(t), newDirectoryBucket(t)
	s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: earlier}).nodes[0]
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	s.stop()
	s.config.Objects = later
	s.start()
	waitForMissingCount := func(expected uint64) {
		s.waitUntil("the status has the missing segments", func() bool {
			nodes := s.GetStatus().GetNodes()
			return len(nodes) == 1 && nodes[0].GetMissingSegmentCount() == expected
		})
	}
	waitForMissingCount(1)
	moveBack := moveAway(t, earlier.listPaths()...)
	_, err := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), false)
	expectedfailure.Run(t, "a controller cannot tell that an earlier bucket has been deleted", func(t testing.TB) {
		if !errors.Is(err, store.ErrDamaged) {
			t.Errorf("error = %v, expected ErrDamaged", err)
		}
	})
	moveBack()
	testrequire.NoError(t, os.CopyFS(later.path, os.DirFS(earlier.path)))
	waitForMissingCount(0)
	s.checkTraces(traces)
}

func TestASegmentThatIsCopiedBackIsNoLongerLost(t *testing.T) {
	t.Parallel()
	bucket := newDirectoryBucket(t)
	s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: bucket}).nodes[0]
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	moveBack := moveAway(t, bucket.listPaths()...)
	if _, err := s.GetTrace(t.Context(), mark.Tag(traces[0].GetTag()), false); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("error = %v, expected ErrDamaged", err)
	}
	s.waitUntil("the status shows the loss", func() bool { return s.GetStatus().GetLostSegmentCount() == 1 })
	moveBack()
	s.waitUntil("the status shows no loss", func() bool {
		status := s.GetStatus()
		return len(status.GetNodes()) == 1 && status.GetLostSegmentCount() == 0
	})
}

// discardingBucket acknowledges the first appended segment, and stores it in hidden.
type discardingBucket struct {
	directoryBucket
	hidden directoryBucket
}

func (b discardingBucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if file, _ := segment.ParseName(name); file.GetFirstPosition() == 0 && file.GetRewriteNumber() == 0 {
		return b.hidden.Put(ctx, name, content, size)
	}
	return b.directoryBucket.Put(ctx, name, content, size)
}

func TestATraceThatIsArchivedTwiceCountsOnce(t *testing.T) {
	t.Parallel()
	bucket := discardingBucket{newDirectoryBucket(t), newDirectoryBucket(t)}
	s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: bucket}).nodes[0]
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	if end := s.readHead().GetEndPosition(); end != 2 {
		t.Fatalf("the archive has %d positions, expected the trace at 2", end)
	}
	testrequire.NoError(t, os.CopyFS(bucket.path, os.DirFS(bucket.hidden.path)))
	for range 2 {
		s.waitUntil("the index has both positions", func() bool {
			status := s.GetStatus()
			return len(status.GetNodes()) == 1 && status.GetLostSegmentCount() == 0 && status.GetNodes()[0].GetUnindexedTraceCount() == 0 && s.CheckReady(t.Context()) == nil
		})
		s.checkTraces(traces)
		s.restartAll(func() { testrequire.NoError(t, os.RemoveAll(s.config.Directory)) })
	}
}

func TestAMoveIntoABucketJoinsTheIntactBlocksOfAllDisks(t *testing.T) {
	t.Parallel()
	cluster, bucket := startCluster(t, 2, archive.Config{}), newDirectoryBucket(t)
	s := cluster.nodes[0]
	traces := s.finishTraces(1)
	cluster.checkConverged(traces)
	cluster.restartAll(func() {
		for index, node := range cluster.nodes {
			changeFile(t, node.listSegmentFiles()[0], flipByteAt([]int{2, 50}[index])) // In the evidence, and in the trace.
			node.config.Objects = bucket
		}
	})
	s.waitUntil("the disks are empty", func() bool { return len(s.listSegmentFiles())+len(cluster.nodes[1].listSegmentFiles()) == 0 })
	s.checkTraces(traces)
}

func TestAMoveIntoABucketReplacesACorruptObject(t *testing.T) {
	t.Parallel()
	s, bucket := startNode(t), newDirectoryBucket(t)
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	s.restartAll(func() {
		testrequire.NoError(t, os.CopyFS(bucket.path, os.DirFS(s.getSegmentDirectory())))
		changeFile(t, bucket.listPaths()[0], flipByteAt(2))
		s.config.Objects = bucket
	})
	s.waitUntil("the disk is empty", func() bool { return len(s.listSegmentFiles()) == 0 })
	s.checkTraces(traces)
}

// saveManifest returns a function that rolls the manifest back to its present state, while no controller runs.
func (c *testCluster) saveManifest() (rollBack func()) {
	saved, err := c.client.Get(c.t.Context(), layout.ArchivePrefix, clientv3.WithPrefix())
	testrequire.NoError(c.t, err)
	return func() {
		_, err := c.client.Delete(c.t.Context(), layout.ArchivePrefix, clientv3.WithPrefix())
		for _, entry := range saved.Kvs {
			_, putErr := c.client.Put(c.t.Context(), string(entry.Key), string(entry.Value))
			err = errors.Join(err, putErr)
		}
		testrequire.NoError(c.t, err)
	}
}

func TestARollbackOfTheStoreDeletesNoTrace(t *testing.T) {
	t.Parallel()
	bucket := newDirectoryBucket(t)
	s := startCluster(t, 1, archive.Config{Interval: shortInterval, Objects: bucket}).nodes[0]
	finishUntilMergedAndSwept := func(rewriteCount uint64) (traces []*pb.Trace) {
		sources := bucket.listPaths()
		s.waitUntil("segments are merged", func() bool {
			traces = append(traces, s.finishTraces(1)...)
			s.waitUntilArchived()
			return s.readHead().GetRewriteCount() >= rewriteCount
		})
		s.waitUntil("a source is swept", func() bool {
			_, err := os.Stat(sources[0])
			return err != nil
		})
		return traces
	}
	known := s.finishTraces(3)
	s.waitUntilArchived()
	rollBack := s.saveManifest()
	unknown := finishUntilMergedAndSwept(1)
	s.restartAll(rollBack)
	s.waitUntil("the traces of the manifest are readable", func() bool {
		_, _, err := s.ListTraces(t.Context(), archive.Query{Limit: 10})
		_, readErr := s.GetTrace(t.Context(), mark.Tag(known[0].GetTag()), true)
		if errors.Is(readErr, store.ErrDamaged) {
			t.Fatalf("error = %v, expected the trace or ErrUnavailable", readErr)
		}
		return err == nil && readErr == nil
	})
	s.checkTraces(known)
	known = append(known, finishUntilMergedAndSwept(s.readHead().GetRewriteCount()+1)...)
	time.Sleep(130 * shortInterval) // A bucket is swept every 60 intervals.
	s.checkTraces(known)

	backup := s.createBackup()
	s.stop()
	restored := startCluster(t, 1, archive.Config{Objects: bucket}).nodes[0]
	restored.restoreBackup(backup)
	restored.checkTraces(append(known, unknown...))
}
