package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// startSuccessor stops predecessors, and starts a new cluster of one controller that has their segments.
func startSuccessor(t *testing.T, config archive.Config, predecessors ...*testNode) *testNode {
	s := newCluster(t, storetest.NewConfig(t), 1, config).nodes[0]
	for _, predecessor := range predecessors {
		predecessor.stop()
		s.keyCount.Add(predecessor.keyCount.Load())
		testrequire.NoError(t, os.CopyFS(s.getSegmentDirectory(), os.DirFS(predecessor.getSegmentDirectory())))
	}
	s.start()
	return s
}

// endAsRestored does what a collector does with a trace that ran at the backup, and archives it.
func (n *testNode) endAsRestored(tag mark.Tag) {
	update := newVerdictUpdate(true, 0)
	update.Verdict.Outcome, update.Verdict.Directions[0].Cause = pb.Outcome_inconclusive, &pb.Uncertainty{Reason: pb.InconclusiveReason_store_restored}
	_, _, _, err := n.store.UpdateTrace(n.t.Context(), tag, n.waitForActiveTrace(tag).Version, update)
	testrequire.NoError(n.t, err)
	n.waitUntilArchived()
}

func TestARestoreNeverPrefersAVerdictThatARestoreCaused(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	tag := original.createTrace()
	olderBackup := original.createBackup()
	original.applyUpdates(tag, newVerdictUpdate(false, 100, newHopSite("host-1")))
	expected, newerBackup := original.getTrace(tag), original.createBackup()
	mistaken := restoreIntoNewCluster(t, olderBackup)
	mistaken.endAsRestored(tag)

	corrected := startSuccessor(t, archive.Config{}, mistaken)
	corrected.restoreBackup(newerBackup)
	if actual := corrected.getTrace(tag); !proto.Equal(actual, expected) {
		t.Fatalf("verdict = %v, expected that of the backup, %v", actual.GetVerdict(), expected.GetVerdict())
	}
	_, _, _, err := corrected.store.UpdateTrace(t.Context(), tag, corrected.waitForActiveTrace(tag).Version, &pb.TraceUpdate{Finished: true})
	testrequire.NoError(t, err)
	corrected.waitUntilArchived()

	last := startSuccessor(t, archive.Config{}, corrected)
	last.restoreBackup(olderBackup)
	if actual := last.getTrace(tag); !proto.Equal(actual.GetVerdict(), expected.GetVerdict()) {
		t.Errorf("verdict = %v, expected the surviving true one, %v", actual.GetVerdict(), expected.GetVerdict())
	}
}

func TestARestoreTakesTheLateRecordsOfAVerdictThatItHas(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	tag := original.createTrace()
	original.applyUpdates(tag, newVerdictUpdate(false, 100, newHopSite("host-1")))
	backup, update := original.createBackup(), newLateUpdate(5)
	update.Finished = true
	_, _, _, err := original.store.UpdateTrace(t.Context(), tag, 2, update)
	testrequire.NoError(t, err)
	original.waitUntilArchived()
	expected := original.getTrace(tag)
	s := startSuccessor(t, archive.Config{}, original)
	s.restoreBackup(backup)
	s.checkTraces([]*pb.Trace{expected})
}

func TestARestoreIntoABucketSearchesEveryDisk(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	backup, traces := original.createBackup(), original.finishTraces(5)
	original.waitUntilArchived()
	original.stop()
	for _, isPeerListUnknown := range []bool{false, true} {
		cluster := newCluster(t, storetest.NewConfig(t), 2, archive.Config{Objects: newDirectoryBucket(t), IsPeerListUnknown: isPeerListUnknown})
		s, holder := cluster.nodes[0], cluster.nodes[1]
		testrequire.NoError(t, os.CopyFS(holder.getSegmentDirectory(), os.DirFS(original.getSegmentDirectory())))
		s.start()
		holder.start()
		s.waitUntil("both have reported", func() bool { return len(s.GetStatus().GetNodes()) == 2 })
		if !isPeerListUnknown {
			s.restoreBackup(backup)
			s.checkTraces(traces)
		} else if _, err := s.Restore(t.Context(), bytes.NewReader(backup)); !errors.Is(err, store.ErrUnavailable) {
			t.Errorf("error = %v while a disk with segments cannot be read, expected ErrUnavailable", err)
		}
	}
}

func TestASecondRestoreTakesTheTracesOfTheFirstAndNoneOfAnotherCluster(t *testing.T) {
	t.Parallel()
	original, unrelated := startNode(t), startNode(t)
	backup, traces := original.createBackup(), original.finishTraces(5)
	original.waitUntilArchived()
	unrelated.finishTraces(5)
	unrelated.waitUntilArchived()
	restoredUnrelated := restoreIntoNewCluster(t, unrelated.createBackup())

	first := startSuccessor(t, archive.Config{}, original)
	oldPaths := first.listSegmentFiles()
	first.restoreBackup(backup)
	first.waitUntilArchived()
	traces = append(traces, first.finishTraces(5)...)
	first.waitUntilArchived()
	moveAway(t, oldPaths...)

	second := startSuccessor(t, archive.Config{}, first, unrelated, restoredUnrelated)
	second.restoreBackup(backup)
	second.checkTraces(traces)
	if tag, usedTag := second.createTrace(), mark.Tag(traces[9].GetTag()); tag < usedTag+1<<39 {
		t.Errorf("new tag = %d, expected one far above %d", tag, usedTag)
	}
}

func TestARestoreTakesNoTraceOfAClusterWhoseTagsItsOwnHasSkipped(t *testing.T) {
	t.Parallel()
	own, unrelated := startNode(t), startNode(t)
	ownTrace, unrelatedTrace := own.finishTraces(1)[0], unrelated.finishTraces(1)[0]
	if ownTrace.GetTag() > unrelatedTrace.GetTag() {
		own, unrelated, ownTrace, unrelatedTrace = unrelated, own, unrelatedTrace, ownTrace
	}
	own.waitUntilArchived()
	unrelated.waitUntilArchived()
	skip := layout.TagSkip{TagCount: mark.Tag(unrelatedTrace.GetTag() - ownTrace.GetTag())}
	_, err := own.store.Transact(t.Context(), kv.BulkWrite, clientv3.OpPut(layout.TagSkipKey, skip.Encode()))
	testrequire.NoError(t, err)
	s := startSuccessor(t, archive.Config{}, restoreIntoNewCluster(t, unrelated.createBackup()))
	s.restoreBackup(own.createBackup())
	s.requireListedTags(index.Query{}, mark.Tag(ownTrace.GetTag()))
}

func TestARestoreTakesWhatAnIncompleteBackupLacks(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 1, archive.Config{Interval: shortInterval}).nodes[0]
	traces := original.finishTraces(1)
	original.waitUntilArchived()
	moveBack := moveAway(t, original.listSegmentFiles()...)
	backup := original.createIncompleteBackup("lacks 1 traces")
	moveBack()
	s := startSuccessor(t, archive.Config{}, original)
	s.restoreBackup(backup)
	s.checkTraces(traces)
}

func TestARestoreTakesNothingFromOneThatFailedItsChecksum(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	olderBackup := original.createBackup()
	for range 3 { // Two exceed a batch, which the restore then stores.
		original.applyUpdates(original.createTrace(), newVerdictUpdate(true, 9<<20))
	}
	original.waitUntilArchived()
	// The successor gets the segments as a crash before the cleanup leaves them.
	s, successor := newCluster(t, storetest.NewConfig(t), 1, archive.Config{}).nodes[0], newCluster(t, storetest.NewConfig(t), 1, archive.Config{}).nodes[0]
	copies, err := objects.OpenDirectory(successor.getSegmentDirectory(), 0)
	testrequire.NoError(t, err)
	s.wrapObjects = func(wrapped objects.Store) objects.Store { return copyingStore{wrapped, copies} }
	s.start()
	if _, err := s.Restore(t.Context(), bytes.NewReader(alterContent(t, original.createBackup()))); !errors.Is(err, archive.ErrInvalidBackup) || len(s.listSegmentFiles()) > 0 {
		t.Fatalf("error = %v with the segments %v, expected ErrInvalidBackup and none", err, s.listSegmentFiles())
	}
	if len(successor.listSegmentFiles()) == 0 {
		t.Fatal("the restore has written no segment, expected one before its error")
	}
	successor.start()
	for _, node := range []*testNode{s, successor} {
		node.restoreBackup(olderBackup)
		node.requireListedTags(index.Query{})
	}
}

// copyingStore also puts each object into copies.
type copyingStore struct {
	objects.Store
	copies *objects.Directory
}

func (s copyingStore) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	return errors.Join(s.Store.Put(ctx, name, content, size), s.copies.Write(name, size, func(file io.Writer) error {
		_, err := io.Copy(file, io.NewSectionReader(content, 0, size))
		return err
	}))
}

func TestARestoreWarnsOfADamagedSurvivor(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	backup := original.createBackup()
	original.finishTraces(1)
	original.waitUntilArchived()
	s := startSuccessor(t, archive.Config{}, original)
	changeFile(t, s.listSegmentFiles()[0], flipByteAt(50))
	if result, err := s.Restore(t.Context(), bytes.NewReader(backup)); err != nil || len(result.GetWarnings()) != 1 {
		t.Errorf("result = %v with error %v, expected one warning", result, err)
	}
}

func TestTheEvidenceOfSegmentsFromBeforeARestoreExpires(t *testing.T) {
	t.Parallel()
	const evidenceBytes = 100_000
	original := startNode(t)
	backup, tag := original.createBackup(), original.createTrace()
	original.applyUpdates(tag, newVerdictUpdate(true, evidenceBytes))
	original.waitUntilArchived()
	expected := original.getTrace(tag).GetVerdict()
	s := startSuccessor(t, archive.Config{Interval: shortInterval, EvidenceRetention: time.Second}, original)
	s.waitUntil("the status has the size of the old segment", func() bool { return s.GetStatus().GetUnlistedBytes() > evidenceBytes })
	s.finishTraces(1)
	s.waitUntil("its evidence is removed", func() bool {
		byteCount := s.GetStatus().GetUnlistedBytes()
		return byteCount > 0 && byteCount < evidenceBytes
	})
	last := startSuccessor(t, archive.Config{}, s)
	last.restoreBackup(backup)
	if actual := last.getTrace(tag); !proto.Equal(actual.GetVerdict(), expected) || !actual.GetEvidenceExpired() {
		t.Errorf("trace = %v, expected the verdict %v and expired evidence", actual, expected)
	}
}

func TestARestoreNeedsNoPeersWhoseDisksAreEmpty(t *testing.T) {
	t.Parallel()
	backup := startNode(t).createBackup()
	// With this interval the restore sees each controller's first reports.
	s := startCluster(t, 2, archive.Config{Objects: newDirectoryBucket(t), IsPeerListUnknown: true, Interval: 5 * time.Second}).nodes[0]
	s.waitUntil("both have reported", func() bool { return len(s.GetStatus().GetNodes()) == 2 })
	s.restoreBackup(backup)
}

func TestARestoreFindsTheSegmentsOfAChainOfRestores(t *testing.T) {
	t.Parallel()
	latest := startNode(t)
	firstBackup := latest.createBackup()
	latest.store.NotePossibleRollback()
	traces := latest.finishTraces(2)
	for range 2 {
		latest.waitUntilArchived()
		latest = restoreIntoNewCluster(t, latest.createBackup())
	}
	s := startSuccessor(t, archive.Config{}, latest)
	s.restoreBackup(firstBackup)
	s.checkTraces(traces)
}

func TestARestoreWarnsOfControllersOutsideTheCluster(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 2, archive.Config{Interval: 5 * time.Second}).nodes
	original[0].waitUntil("both have reported", func() bool { return len(original[0].GetStatus().GetNodes()) == 2 })
	result, err := startNode(t).Restore(t.Context(), bytes.NewReader(original[0].createBackup()))
	if warnings := result.GetWarnings(); err != nil || len(warnings) != 1 || !strings.Contains(warnings[0], "on "+original[1].config.Name+",") {
		t.Errorf("result = %v with error %v, expected a warning that names %s", result, err, original[1].config.Name)
	}
}
