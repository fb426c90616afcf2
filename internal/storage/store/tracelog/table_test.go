package tracelog_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	hashCount       = 6
	submissionCount = 2
)

func newHash(number int) []byte { return fmt.Appendf(nil, "%016d", number) }

// testStore is etcd with the controllers that follow it.
type testStore struct {
	t        *testing.T
	random   *rand.Rand
	keys     map[string]*mvccpb.KeyValue
	revision int64
	tables   []*tracelog.Table
	// reference gets every entry and no checkpoint.
	reference *tracelog.Table
	lastTag   mark.Tag
	// sent has the commands that may be repeated. Creations of removed traces are fenced.
	sent      []*pb.StoredCommand
	isRemoved map[mark.Tag]bool
}

func (s *testStore) write(operations ...clientv3.Op) {
	s.revision++
	isWritten := map[string]bool{}
	for _, operation := range operations {
		start, end := string(operation.KeyBytes()), string(operation.RangeBytes())
		keys := []string{start}
		if operation.IsDelete() {
			keys = slices.DeleteFunc(slices.Sorted(maps.Keys(s.keys)), func(key string) bool { return key < start || key >= cmp.Or(end, start+"\x00") })
		}
		for _, key := range keys {
			if isWritten[key] {
				s.t.Fatalf("one transaction writes key %q twice", key)
			}
			stored := &mvccpb.KeyValue{Key: []byte(key), Value: operation.ValueBytes(), ModRevision: s.revision}
			if isWritten[key], s.keys[key] = true, stored; operation.IsDelete() {
				delete(s.keys, key)
			}
			s.sendEvent(stored, operation.IsDelete())
		}
	}
}

func (s *testStore) sendEvent(stored *mvccpb.KeyValue, isDeleted bool) {
	if isDeleted || !strings.HasPrefix(string(stored.Key), layout.LogPrefix) {
		for _, table := range s.tables {
			table.NoteCheckpointWrite(stored, isDeleted)
		}
		return
	}
	for _, table := range append(slices.Clip(s.tables), s.reference) {
		s.applyEntry(table, stored)
	}
}

func (s *testStore) applyEntry(table *tracelog.Table, stored *mvccpb.KeyValue) {
	entry, err := tracelog.DecodeEntry(stored)
	testrequire.NoError(s.t, err)
	table.ApplyEntry(nil, entry)
}

func (s *testStore) listKeys(prefix string) (listed []*mvccpb.KeyValue) {
	for key, stored := range s.keys {
		if strings.HasPrefix(key, prefix) {
			listed = append(listed, stored)
		}
	}
	slices.SortFunc(listed, func(a, b *mvccpb.KeyValue) int {
		return cmp.Or(cmp.Compare(a.ModRevision, b.ModRevision), slices.Compare(a.Key, b.Key))
	})
	return listed
}

func (s *testStore) loadTable() *tracelog.Table {
	table := tracelog.NewTable()
	for _, prefix := range []string{layout.CheckpointKey, layout.ClosedPrefix, layout.TracePrefix, layout.ActivePrefix} {
		listed := s.listKeys(prefix)
		s.random.Shuffle(len(listed), func(a, b int) { listed[a], listed[b] = listed[b], listed[a] })
		for _, stored := range listed {
			testrequire.NoError(s.t, table.LoadKey(stored))
		}
	}
	for _, stored := range s.listKeys(layout.LogPrefix) {
		s.applyEntry(table, stored)
	}
	return table
}

// describe returns all that a reader of table can see.
func (s *testStore) describe(table *tracelog.Table) string {
	var lines []string
	hasFinished := false
	for tag, trace := range table.ListTraces() {
		hasFinished = hasFinished || trace.Active == nil
		sizes := map[string]int{}
		for key, stored := range s.keys {
			if prefix, keyTag := layout.SplitTagKey(stored.Key); trace.HasKeys && keyTag == tag && prefix != layout.ActivePrefix {
				sizes[key] = len(stored.Value)
			}
		}
		for _, value := range trace.Values {
			sizes[string(value.Key)] = len(value.Value)
		}
		line := fmt.Sprintf("trace %d has %#v", tag, sizes)
		if trace.Active != nil {
			line += fmt.Sprintf(" and is active with %x", trace.Active.Encode())
		}
		lines = append(lines, line)
	}
	if table.HasFinishedTraces() != hasFinished {
		s.t.Fatalf("HasFinishedTraces = %t, expected %t", !hasFinished, hasFinished)
	}
	for number := range hashCount {
		tag, _ := table.FindTag(newHash(number))
		lines = append(lines, fmt.Sprint("hash ", number, " has trace ", tag, table.IsClosed(newHash(number), 1), table.IsClosed(newHash(number), 2)))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func (s *testStore) drawCreation() *pb.StoredCommand {
	s.lastTag++
	var hash []byte
	if s.random.IntN(3) > 0 {
		hash = newHash(s.random.IntN(hashCount))
	}
	return &pb.StoredCommand{Content: &pb.StoredCommand_Creation{Creation: &pb.StoredCreation{
		Tag: uint64(s.lastTag), Trace: []byte(layout.EncodeMessage(&pb.StoredTrace{Tenant: "tenant-1", IdempotencyHash: hash})), WriteId: s.random.Uint64(),
		Active: &pb.StoredActiveTrace{Tenant: "tenant-1"}, IdempotencyHash: hash, SubmissionId: s.random.Uint64N(submissionCount + 1),
	}}}
}

// drawCommand bases an update on the state before its batch, so that two in one batch conflict.
func (s *testStore) drawCommand() *pb.StoredCommand {
	tags := slices.Sorted(maps.Keys(maps.Collect(s.reference.ListTraces())))
	switch choice := s.random.IntN(20); {
	case choice < 4 || len(tags) == 0:
		return s.drawCreation()
	case choice < 7:
		if repeated := s.sent[s.random.IntN(len(s.sent))]; !s.isRemoved[mark.Tag(repeated.GetCreation().GetTag())] {
			return repeated
		}
	case choice == 7:
		closure := &pb.StoredClosure{IdempotencyHash: newHash(s.random.IntN(hashCount)), SubmissionId: 1 + s.random.Uint64N(submissionCount), Time: uint64(s.revision)}
		return &pb.StoredCommand{Content: &pb.StoredCommand_Closure{Closure: closure}}
	case choice == 8:
		return &pb.StoredCommand{Content: &pb.StoredCommand_ClosureExpiry{ClosureExpiry: uint64(max(s.revision-10, 0))}}
	}
	tag := tags[s.random.IntN(len(tags))]
	trace, _ := s.reference.GetTrace(tag)
	if trace.Active == nil {
		s.isRemoved[tag] = true
		return &pb.StoredCommand{Content: &pb.StoredCommand_Removal{Removal: &pb.StoredRemoval{Tags: []uint64{uint64(tag)}}}}
	}
	update := &pb.StoredUpdate{Tag: uint64(tag), ExpectedVersion: trace.Active.Version, ExpectedWriteId: trace.WriteID, WriteId: s.random.Uint64()}
	if choice := s.random.IntN(4); choice == 0 {
		update.Finished = true
	} else if choice > 1 {
		update.State = []byte(layout.EncodeMessage(&pb.TraceState{Age: s.revision}))
	}
	if s.random.IntN(2) == 0 { // Some values are so large that a trace takes several checkpoints.
		value := make([]byte, []int{1, 2, 3, 150 << 10}[s.random.IntN(4)])
		update.Values = []*pb.BackupValue{{Key: []byte(layout.FormatLateKey(tag, s.random.Uint32(), 0)), Value: value}}
	}
	return &pb.StoredCommand{Content: &pb.StoredCommand_Update{Update: update}}
}

func (s *testStore) appendBatch() {
	batch := &pb.StoredBatch{}
	for range 1 + s.random.IntN(4) {
		command := s.drawCommand()
		batch.Commands, s.sent = append(batch.Commands, command), append(s.sent, command)
	}
	s.write(clientv3.OpPut(layout.LogPrefix+layout.EncodeUint64(s.random.Uint64()), string(layout.CompressBatch([]byte(layout.EncodeMessage(batch))))))
}

func (s *testStore) writeCheckpoint(checkpoint *tracelog.Checkpoint) {
	if len(checkpoint.Operations) > 0 && checkpoint.ModRevision == s.keys[layout.CheckpointKey].GetModRevision() {
		s.write(checkpoint.Operations...)
	}
}

// Checkpoints are planned by any controller, and are written late or never. Controllers restart at any time.
func TestNoCheckpointOrRestartChangesWhatIsRead(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for seed := range uint64(30) {
		s := &testStore{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), keys: map[string]*mvccpb.KeyValue{}, isRemoved: map[mark.Tag]bool{},
			tables: []*tracelog.Table{tracelog.NewTable(), tracelog.NewTable()}, reference: tracelog.NewTable(),
		}
		planned := &tracelog.Checkpoint{}
		for step := range 200 {
			switch choice, index := s.random.IntN(10), s.random.IntN(len(s.tables)); {
			case choice < 5:
				s.appendBatch()
			case choice < 7:
				planned = s.tables[index].PlanCheckpoint(s.revision, []int{-1, 500, 1 << 30}[s.random.IntN(3)])
			case choice < 9:
				s.writeCheckpoint(planned)
			default:
				s.tables[index] = s.loadTable()
			}
			for _, table := range s.tables {
				if actual, expected := s.describe(table), s.describe(s.reference); actual != expected {
					t.Fatalf("seed %d, step %d: a table has\n%s\nexpected\n%s", seed, step, actual, expected)
				}
			}
		}
		s.checkCheckpointsEmptyTheLog(seed)
	}
}

func (s *testStore) checkCheckpointsEmptyTheLog(seed uint64) {
	for count := 0; s.tables[0].GetLogBytes() > 0; count++ {
		if s.writeCheckpoint(s.tables[0].PlanCheckpoint(s.revision, -1)); count > 1000 {
			s.t.Fatalf("seed %d: the log is not empty after %d checkpoints", seed, count)
		}
	}
	if actual, expected := s.describe(s.loadTable()), s.describe(s.reference); actual != expected {
		s.t.Fatalf("seed %d: the keys alone have\n%s\nexpected\n%s", seed, actual, expected)
	}
	for key, stored := range s.keys {
		if prefix, tag := layout.SplitTagKey(stored.Key); prefix != "" && s.isRemoved[tag] || strings.HasPrefix(key, layout.LogPrefix) {
			s.t.Fatalf("seed %d: key %q is left", seed, key)
		}
	}
}

func TestTraceThatIsRemovedBeforeTheLogIsFullGetsNoKeys(t *testing.T) {
	t.Parallel()
	s := &testStore{t: t, random: rand.New(rand.NewPCG(1, 0)), keys: map[string]*mvccpb.KeyValue{}, tables: []*tracelog.Table{tracelog.NewTable()}, reference: tracelog.NewTable()}
	for _, command := range []*pb.StoredCommand{s.drawCreation(), {Content: &pb.StoredCommand_Removal{Removal: &pb.StoredRemoval{Tags: []uint64{1}}}}} {
		batch := layout.EncodeMessage(&pb.StoredBatch{Commands: []*pb.StoredCommand{command}})
		s.write(clientv3.OpPut(layout.LogPrefix+layout.EncodeUint64(uint64(s.revision)), string(layout.CompressBatch([]byte(batch)))))
		if s.writeCheckpoint(s.tables[0].PlanCheckpoint(s.revision, 1<<20)); len(s.keys) != 1 {
			t.Errorf("etcd has the keys %q, expected the entry, and then the checkpoint alone", slices.Collect(maps.Keys(s.keys)))
		}
	}
}

func TestRejectionsDoNotOutgrowACheckpoint(t *testing.T) {
	t.Parallel()
	s, table := &testStore{random: rand.New(rand.NewPCG(1, 0))}, tracelog.NewTable()
	// The first entry creates a trace that keeps running, and each later one repeats the creation.
	batch := layout.CompressBatch([]byte(layout.EncodeMessage(&pb.StoredBatch{Commands: []*pb.StoredCommand{s.drawCreation()}})))
	deletedCount := 0
	for revision := int64(1); revision <= 20_000; revision++ {
		entry, err := tracelog.DecodeEntry(&mvccpb.KeyValue{Key: []byte(layout.LogPrefix + layout.EncodeUint64(uint64(revision))), Value: batch, ModRevision: revision})
		testrequire.NoError(t, err)
		if table.ApplyEntry(nil, entry); revision%400 != 0 {
			continue
		}
		for _, operation := range table.PlanCheckpoint(revision, 48<<20).Operations {
			if size := len(operation.ValueBytes()); size > 100<<10 {
				t.Fatalf("a checkpoint has a value of %d bytes, expected at most 100 KiB", size)
			}
			if table.NoteCheckpointWrite(&mvccpb.KeyValue{Key: operation.KeyBytes(), Value: operation.ValueBytes()}, operation.IsDelete()); operation.IsDelete() {
				deletedCount++
			}
		}
	}
	if deletedCount < 10_000 {
		t.Errorf("%d of 20,000 entries with a rejection were deleted, expected at least half", deletedCount)
	}
}

func FuzzApplyEntry(f *testing.F) {
	s := &testStore{random: rand.New(rand.NewPCG(1, 0))}
	f.Add([]byte(layout.EncodeMessage(&pb.StoredBatch{Commands: []*pb.StoredCommand{s.drawCreation()}})))
	f.Fuzz(func(t *testing.T, batch []byte) {
		table := tracelog.NewTable()
		entry, _ := tracelog.DecodeEntry(&mvccpb.KeyValue{Key: []byte(layout.LogPrefix), Value: layout.CompressBatch(batch), ModRevision: 1}) // A damaged one is applied too.
		table.ApplyEntry(nil, entry)
		if checkpoint := table.PlanCheckpoint(1, -1); len(checkpoint.Operations) == 0 {
			t.Error("the checkpoint is empty, expected it to delete the entry")
		}
	})
}

// After an upgrade or a stall of the archive, a million removed traces can have keys. Each checkpoint deletes a few hundred,
// and is planned under the table's lock. The test is not parallel, because it counts the allocations of the process.
func TestCostOfACheckpointDoesNotGrowWithTheRemovedTraces(t *testing.T) {
	const traceCount, maxAllocatedBytes = 200_000, 200_000
	s := &testStore{t: t, keys: map[string]*mvccpb.KeyValue{}, reference: tracelog.NewTable()}
	removal := &pb.StoredRemoval{}
	for tag := mark.Tag(1); tag <= traceCount; tag++ {
		testrequire.NoError(t, s.reference.LoadKey(&mvccpb.KeyValue{Key: []byte(layout.FormatTagKey(layout.TracePrefix, tag))}))
		removal.Tags = append(removal.Tags, uint64(tag))
	}
	batch := layout.EncodeMessage(&pb.StoredBatch{Commands: []*pb.StoredCommand{{Content: &pb.StoredCommand_Removal{Removal: removal}}}})
	s.write(clientv3.OpPut(layout.LogPrefix+layout.EncodeUint64(1), string(layout.CompressBatch([]byte(batch)))))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	checkpoint := s.reference.PlanCheckpoint(s.revision, -1)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes || !checkpoint.HasMore {
		t.Errorf("planning allocated %d bytes and HasMore is %t, expected at most %d and true", allocatedBytes, checkpoint.HasMore, maxAllocatedBytes)
	}
	if count, expectedCount := len(checkpoint.Operations), len(layout.ListTagPrefixes())+1; count != expectedCount {
		t.Errorf("the checkpoint has %d operations, expected %d: one range of adjacent tags under each prefix, and its own key", count, expectedCount)
	}
}
