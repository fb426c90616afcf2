package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// interruptRestore restores a backup of two segments into s, and calls interrupt in place of the read of its end. It returns an
// earlier backup without traces, and the error of the restore.
func interruptRestore(ctx context.Context, t *testing.T, s *testNode, interrupt func()) (emptyBackup []byte, err error) {
	original := startNode(t)
	emptyBackup = original.createBackup()
	for range 2 { // Their ages differ too much for one segment.
		original.finishTraces(1)
		original.waitUntilArchived()
		original.restartAfter(4 * 24 * time.Hour)
	}
	input := io.MultiReader(bytes.NewReader(original.createBackup()), readerFunc(func([]byte) (int, error) {
		if len(s.listSegmentFiles()) == 0 {
			t.Error("the restore has written no segment, expected one")
		}
		interrupt()
		return 0, io.ErrClosedPipe
	}))
	var restoring sync.WaitGroup
	restoring.Go(func() { _, err = s.Restore(ctx, input) })
	restoring.Wait()
	return emptyBackup, err
}

func (c *testCluster) waitUntilSegmentsAreRemoved() {
	for _, node := range c.nodes {
		node.waitUntil("the segments are removed", func() bool { return len(node.listSegmentFiles()) == 0 })
	}
}

func TestAFailedRestoreRemovesItsSegmentsFromEveryDisk(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{false, true} {
		cluster := startCluster(t, 3, archive.Config{})
		ctx, cancel := context.WithCancel(t.Context())
		emptyBackup, err := interruptRestore(ctx, t, cluster.nodes[0], func() {
			if isCancelled {
				cancel()
			}
		})
		if cancel(); !errors.Is(err, archive.ErrInvalidBackup) {
			t.Fatalf("isCancelled %t: error = %v, expected ErrInvalidBackup", isCancelled, err)
		}
		cluster.waitUntilSegmentsAreRemoved()
		cluster.nodes[1].restoreBackup(emptyBackup)
	}
}

// runtime.Goexit stands for a crash of the controller.
func TestARestoreRemovesTheSegmentsOfAFailedOneFromEveryDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, archive.Config{})
	emptyBackup, _ := interruptRestore(t.Context(), t, cluster.nodes[0], runtime.Goexit)
	cluster.nodes[0].restoreBackup(emptyBackup)
	cluster.waitUntilSegmentsAreRemoved()
}

// hookedBucket calls afterPut once, if it is set.
type hookedBucket struct {
	directoryBucket
	afterPut *atomic.Pointer[func()]
}

func (b hookedBucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	err := b.directoryBucket.Put(ctx, name, content, size)
	if hook := b.afterPut.Swap(nil); hook != nil {
		(*hook)()
	}
	return err
}

func TestARestoreOutlastsTheCleanupOfOneThatItHasReplaced(t *testing.T) {
	t.Parallel()
	bucket := hookedBucket{newDirectoryBucket(t), &atomic.Pointer[func()]{}}
	original := startNode(t)
	traces := original.finishTraces(1)
	original.waitUntilArchived()
	backup := original.createBackup()
	s := startCluster(t, 1, archive.Config{Objects: bucket}).nodes[0]
	// The first restore pauses after its verified segment. It resumes when the second has listed that, and taken over the store.
	isPaused, mayResume, firstResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	bucket.afterPut.Store(new(func() {
		close(isPaused)
		<-mayResume
	}))
	go func() {
		_, err := s.Restore(t.Context(), bytes.NewReader(backup))
		firstResult <- err
	}()
	<-isPaused
	finishFirst := sync.OnceValue(func() error {
		close(mayResume)
		return <-firstResult
	})
	result, err := s.Restore(t.Context(), io.MultiReader(bytes.NewReader(backup), readerFunc(func([]byte) (int, error) {
		_ = finishFirst() // It is checked below.
		return 0, io.EOF
	})))
	if firstErr := finishFirst(); firstErr == nil || err != nil || len(result.GetWarnings()) > 0 {
		t.Fatalf("the errors are %v and %v, with the warnings %v; expected only the first", firstErr, err, result.GetWarnings())
	}
	s.checkTraces(traces)
}

func TestARestoreRemovesTheSegmentsOfACrashedOneThatTheStoreHasForgotten(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	emptyBackup, _ := interruptRestore(t.Context(), t, s, runtime.Goexit)
	_, err := s.client.Delete(t.Context(), layout.RestoreAttemptsKey)
	testrequire.NoError(t, err)
	s.restoreBackup(emptyBackup)
	s.requireListedTags(index.Query{}) // The segments are unverified.
	expectedfailure.Run(t, "the segments of a restore whose controller crashed stay if the store is emptied before the next", func(t testing.TB) {
		if names := s.listSegmentFiles(); len(names) > 0 {
			t.Errorf("the segments %v exist, expected none", names)
		}
	})
}
