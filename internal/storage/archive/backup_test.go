package archive_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const backupHeader = "hoptrace backup 2\n"

func TestRestoreKeepsVerdictsAndNeverReusesTagsOrGrants(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	original.importInventory("127.0.0.1:7000", 500)
	archived := original.finishTraces(20)
	decided, running := original.createTrace(), original.createTrace()
	original.applyUpdates(decided, newVerdictUpdate(false, 1<<20), newLateUpdate(5))
	grants := []*pb.Grant{{Epoch: 7, PacketIds: &pb.Range{Count: 100}}, {Epoch: 7, PacketIds: &pb.Range{First: 100, Count: 100}}}
	original.applyUpdates(running, &pb.TraceUpdate{State: &pb.TraceState{Grants: grants[:1]}})
	original.waitUntilArchived()
	archived = append(archived, original.finishTraces(20)...) // These may be at any step.
	backup := original.createBackup()
	usedTags := []mark.Tag{original.createTrace()}
	if _, err := original.Restore(t.Context(), bytes.NewReader(backup)); !errors.Is(err, archive.ErrNotEmpty) {
		t.Errorf("restore into a used store: error = %v, expected ErrNotEmpty", err)
	}
	for range 2 {
		restored := restoreIntoNewCluster(t, backup)
		restored.waitForActiveTrace(running)
		if addresses := restored.store.GetDirectory().GetAddresses(); addresses["host-1"] == "" {
			t.Errorf("agent addresses = %v while a restored trace is active, expected that of host-1", addresses)
		}
		restored.checkTraces(archived)
		if actual, expected := restored.getTrace(decided), original.getTrace(decided); !proto.Equal(actual, expected) {
			t.Errorf("the restored trace has %d bytes, expected %d", proto.Size(actual), proto.Size(expected))
		}
		_, err := storetest.GetNIC(t.Context(), restored.store, "vm-499", "eth0")
		testrequire.NoError(t, err)
		active := restored.waitForActiveTrace(running)
		if active.State.GetRequestedEnd() != pb.EndCause_restored_from_backup {
			t.Errorf("state = %v, expected restored_from_backup", active.State.Decode())
		}
		if _, _, applied, err := restored.store.UpdateTrace(t.Context(), running, 2, newVerdictUpdate(true, 0)); applied || err != nil {
			t.Errorf("update at a version from before the restore: applied = %t, error = %v", applied, err)
		}
		granted := active.State.Decode()
		granted.Grants = grants
		if _, _, _, err := restored.store.UpdateTrace(t.Context(), running, active.Version, &pb.TraceUpdate{State: granted}); !errors.Is(err, store.ErrInvalidUpdate) {
			t.Errorf("grant after a restore: error = %v, expected ErrInvalidUpdate", err)
		}
		restored.keyCount.Store(1000)
		tag := restored.createTrace()
		if tag < usedTags[0]+1<<39 || slices.Contains(usedTags, tag) {
			t.Errorf("new tag = %d, expected one far above %d and none of %v", tag, usedTags[0], usedTags)
		}
		usedTags = append(usedTags, tag)
	}
}

func TestRestoreTakesVerdictsFromSurvivingSegments(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 3, archive.Config{})
	writer := original.nodes[0]
	traces := writer.finishTraces(30)
	finishedLater, stillRunning := writer.createTrace(), writer.createTrace()
	backup := writer.createBackup()
	writer.applyUpdates(finishedLater, newVerdictUpdate(true, 100, newHopSite("host-1")))
	traces = append(append(traces, writer.getTrace(finishedLater)), writer.finishTraces(30)...)
	writer.waitUntilArchived()
	writer.waitUntil("the first controller has every segment", func() bool { return len(writer.listSegmentFiles()) >= int(writer.GetStatus().GetSegmentCount()) })
	for _, node := range original.nodes {
		node.stop()
	}
	// etcd and two disks are lost, and the controller that restores does not have the surviving one.
	replacement := newCluster(t, storetest.NewConfig(t), 3, archive.Config{})
	testrequire.NoError(t, os.CopyFS(replacement.nodes[2].config.Directory, os.DirFS(writer.config.Directory)))
	for _, node := range replacement.nodes {
		node.start()
	}
	if count := replacement.nodes[0].restoreBackup(backup); count < 31 {
		t.Errorf("%d traces were recovered, expected at least the 31 that finished after the backup", count)
	}
	for _, node := range replacement.nodes {
		node.waitUntilArchived()
		node.checkTraces(traces)
		node.requireListedTags(index.Query{RunningOnly: true}, stillRunning)
	}
}

func decompressBackup(t testing.TB, backup []byte) []byte {
	content, err := zstd.DecodeTo(nil, backup[len(backupHeader):])
	testrequire.NoError(t, err)
	return content
}

// alterContent returns backup with another tenant name, in a valid Zstandard stream.
func alterContent(t *testing.T, backup []byte) []byte {
	return zstd.EncodeTo([]byte(backupHeader), bytes.ReplaceAll(decompressBackup(t, backup), []byte("tenant-1"), []byte("tenant-2")))
}

func TestUnfinishedRestoreNeverServes(t *testing.T) {
	t.Parallel()
	original := startNode(t)
	original.importInventory("127.0.0.1:7000", 10000)
	tag := original.createTrace()
	backup := original.createBackup()
	s := startNode(t)
	s.waitUntilArchived()
	for _, text := range []string{"", "hoptrace backup 3\n", backupHeader} {
		if _, err := s.Restore(t.Context(), strings.NewReader(text)); !errors.Is(err, archive.ErrInvalidBackup) {
			t.Errorf("backup %q: error = %v, expected ErrInvalidBackup", text, err)
		}
		testrequire.NoError(t, s.CheckReady(t.Context()))
	}
	for name, damaged := range map[string][]byte{
		"truncated": backup[:len(backup)*9/10], "last byte missing": backup[:len(backup)-1], "altered": alterContent(t, backup),
	} {
		if _, err := s.Restore(t.Context(), bytes.NewReader(damaged)); !errors.Is(err, archive.ErrInvalidBackup) {
			t.Errorf("%s: error = %v, expected ErrInvalidBackup", name, err)
		}
		s.stop()
		s.store = storetest.Open(t, s.client)
		s.start()
		_, readErr := s.GetTrace(t.Context(), tag, false)
		_, writeErr := s.store.ReserveTag(t.Context())
		if !errors.Is(readErr, store.ErrRestoreIncomplete) || !errors.Is(writeErr, store.ErrRestoreIncomplete) {
			t.Errorf("%s: read error = %v, write error = %v, expected ErrRestoreIncomplete", name, readErr, writeErr)
		}
	}
	s.restoreBackup(backup)
	s.requireListedTags(index.Query{Tenant: "tenant-1"}, tag)
}

func TestRunningControllersFollowRestore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{})
	s, survivor := cluster.nodes[0], cluster.nodes[1]
	s.importInventory("127.0.0.1:7000", 1)
	archived, kept := s.finishTraces(5), s.createTrace()
	s.waitUntilArchived()
	backup := s.createBackup()
	s.importInventory("127.0.0.1:7001", 1)
	lost := s.createTrace()
	s.applyUpdates(kept, &pb.TraceUpdate{State: &pb.TraceState{}})
	var reported sync.Map
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		_ = survivor.store.WatchActiveTraces(ctx, store.ActiveWatch{HandleTrace: func(tag mark.Tag, trace *store.ActiveTrace) { reported.Store(tag, trace) }})
	})
	waitForTrace := func(tag mark.Tag, description string, isExpected func(*store.ActiveTrace) bool) {
		s.waitUntil(description, func() bool {
			trace, found := reported.Load(tag)
			return found && isExpected(trace.(*store.ActiveTrace))
		})
	}
	waitForTrace(kept, "the update is seen", func(trace *store.ActiveTrace) bool { return trace.Version == 2 })
	staleTag, err := survivor.store.ReserveTag(t.Context())
	testrequire.NoError(t, err)

	_, err = cluster.client.Delete(t.Context(), "hoptrace/", clientv3.WithPrefix())
	testrequire.NoError(t, err)
	storetest.Open(t, cluster.client)
	s.restoreBackup(backup)

	waitForTrace(lost, "the later trace is removed", func(trace *store.ActiveTrace) bool { return trace == nil })
	waitForTrace(kept, "the restored trace ends", func(trace *store.ActiveTrace) bool {
		return trace != nil && trace.State.GetRequestedEnd() == pb.EndCause_restored_from_backup
	})
	if _, _, err := survivor.CreateTrace(t.Context(), staleTag, cluster.newKeyedSubmission()); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("a tag from before the restore: error = %v, expected ErrUnavailable", err)
	}
	waitForTrace(survivor.createTrace(), "a new trace is seen", func(trace *store.ActiveTrace) bool { return trace != nil })
	survivor.checkTraces(archived)
	s.waitUntil("the switch has its restored address", func() bool {
		address := survivor.store.GetAgentAddress("host-1")
		return address == "127.0.0.1:7000"
	})
}

func FuzzRestore(f *testing.F) {
	original := startNode(f)
	original.finishTraces(1)
	original.createTrace()
	original.waitUntilArchived()
	content := decompressBackup(f, original.createBackup())
	f.Add(content[:len(content)-1])
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := startNode(t).Restore(t.Context(), bytes.NewReader(zstd.EncodeTo([]byte(backupHeader), content))); err != nil && !errors.Is(err, archive.ErrInvalidBackup) {
			t.Errorf("error = %v, expected ErrInvalidBackup", err)
		}
	})
}
