package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func (n *testNode) createIncompleteBackup(expectedMessage string) []byte {
	n.t.Helper()
	var backup bytes.Buffer
	if err := n.Backup(n.t.Context(), &backup); !errors.Is(err, archive.ErrIncompleteBackup) || !strings.Contains(err.Error(), expectedMessage) {
		n.t.Fatalf("error = %v, expected ErrIncompleteBackup with %q", err, expectedMessage)
	}
	return backup.Bytes()
}

func TestBackupReportsADamagedInventory(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	traces := s.finishTraces(2)
	_, err := s.client.Put(t.Context(), layout.InventoryKey, "\xff")
	testrequire.NoError(t, err)
	restoreIntoNewCluster(t, s.createIncompleteBackup("the inventory")).checkTraces(traces)
}

func TestBackupReportsLostEvidence(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond}).nodes[0]
	s.applyUpdates(s.createTrace(), newVerdictUpdate(true, 20000))
	s.waitUntilArchived()
	s.restartAll(func() { changeFile(t, s.listSegmentFiles()[0], flipByteAt(2)) })
	// The restored archive has only a marker for the evidence, so a backup of it omits nothing.
	restoreIntoNewCluster(t, s.createIncompleteBackup("the evidence of 1 traces")).createBackup()
}

// stalledBucket is a bucket that accepts no upload, and counts the reads of files that it lacks.
type stalledBucket struct {
	*objects.Replicated
	missCount atomic.Int64
}

func newStalledBucket(t *testing.T) *stalledBucket {
	directory, err := objects.OpenDirectory(t.TempDir(), 0)
	testrequire.NoError(t, err)
	return &stalledBucket{Replicated: &objects.Replicated{Local: directory, ListPeers: func() []string { return nil }}}
}

func (b *stalledBucket) Put(context.Context, string, io.ReaderAt, int64) error {
	return objects.ErrUnavailable
}

func (b *stalledBucket) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	content, err := b.Replicated.ReadRange(ctx, name, offset, size, verify)
	if err != nil {
		b.missCount.Add(1)
	}
	return content, err
}

func TestBackupHasSegmentsThatAreNotInTheBucketYet(t *testing.T) {
	t.Parallel()
	s := startNode(t)
	traces := s.finishTraces(5)
	s.waitUntilArchived()
	s.restartAll(func() { s.config.Objects = newStalledBucket(t) })
	restoreIntoNewCluster(t, s.createBackup()).checkTraces(traces)
}

func TestBackupWaitsForTheUploadOfAnotherController(t *testing.T) {
	t.Parallel()
	s, bucket := startNode(t), newStalledBucket(t)
	traces := s.finishTraces(1)
	s.waitUntilArchived()
	path := s.listSegmentFiles()[0]
	content, err := os.ReadFile(path)
	testrequire.NoError(t, err)
	s.restartAll(func() {
		s.config.Objects, s.config.Interval = bucket, time.Second
		testrequire.NoError(t, os.Remove(path))
	})
	var backup bytes.Buffer
	result := make(chan error, 1)
	go func() { result <- s.Backup(t.Context(), &backup) }()
	s.waitUntil("the backup has missed the segment repeatedly", func() bool { return bucket.missCount.Load() > 2 || len(result) > 0 })
	name := strings.TrimPrefix(path, s.getSegmentDirectory()+"/")
	testrequire.NoError(t, bucket.Replicated.Put(t.Context(), name, bytes.NewReader(content), int64(len(content))))
	testrequire.NoError(t, <-result)
	restoreIntoNewCluster(t, backup.Bytes()).checkTraces(traces)
}
