package etcdserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// errLogCompacted reports that a write-ahead log no longer has the requested entries.
var errLogCompacted = errors.New("the write-ahead log no longer has the requested entries")

// logPosition is the term and index of a Raft log entry.
type logPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func getEntryPosition(entry *raftpb.Entry) logPosition {
	return logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// compare orders logs by their last entry, as a Raft election does.
func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p logPosition) String() string { return fmt.Sprintf("term %d index %d", p.Term, p.Index) }

// logTail is the end of a write-ahead log.
type logTail struct {
	metadata  etcdserverpb.Metadata
	hardState *raftpb.HardState
	last      logPosition
	// snapshot is the newest snapshot record that hardState commits.
	snapshot logPosition
	// entries are contiguous and have indexes above afterIndex.
	afterIndex uint64
	entries    []*raftpb.Entry
	// isTorn is set if the log ends in a partly written record.
	isTorn bool

	// snapshotRecords are in the order in which they were written, which need not be that of their indexes.
	snapshotRecords []*walpb.Snapshot

	pendingSnapshot logPosition
	hasEntryRecord  bool
	// Each segment has one metadata record, near its start.
	metadataCount int
}

// isComplete reports whether entries holds every entry from afterIndex+1 to the last, and no other.
// Superseded entries can follow the index of a leader's snapshot, and etcd would load them again.
func (t *logTail) isComplete() bool {
	if len(t.entries) == 0 {
		return t.last.Index <= t.afterIndex
	}
	return t.entries[0].GetIndex() == t.afterIndex+1 && getEntryPosition(t.entries[len(t.entries)-1]) == t.last
}

// getEntry returns the entry with the given index, or nil if entries does not include it.
func (t *logTail) getEntry(index uint64) *raftpb.Entry {
	if len(t.entries) == 0 || index < t.entries[0].GetIndex() || index-t.entries[0].GetIndex() >= uint64(len(t.entries)) {
		return nil
	}
	return t.entries[index-t.entries[0].GetIndex()]
}

// readLogTail reads the log in walDirectory, which a running etcd may be appending to. It decodes
// only the segments from the one that holds afterIndex.
func readLogTail(walDirectory string, afterIndex uint64) (*logTail, error) {
	names, err := fileutil.ReadDir(walDirectory, fileutil.WithExt(".wal"))
	if err != nil {
		return nil, err
	}
	for start := len(names) - 1; start >= 0; start-- {
		var sequence, firstIndex uint64
		if _, err := fmt.Sscanf(names[start], "%016x-%016x.wal", &sequence, &firstIndex); err != nil {
			return nil, fmt.Errorf("parse segment name %q: %w", names[start], err)
		}
		if firstIndex > afterIndex {
			continue
		}
		tail, err := decodeSegments(walDirectory, names[start:], afterIndex)
		// The last entry precedes a segment that has only just been started.
		if err != nil || tail.hasEntryRecord || start == 0 {
			return tail, err
		}
	}
	return nil, errLogCompacted
}

// checkLog reads every segment, as etcd does at its start, and returns an error where etcd would end the process or
// skip records. It returns the snapshot records.
func checkLog(walDirectory string) ([]*walpb.Snapshot, error) {
	names, err := fileutil.ReadDir(walDirectory, fileutil.WithExt(".wal"))
	if err != nil {
		return nil, err
	}
	whole, err := decodeSegments(walDirectory, names, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	start, _ := findStartSnapshot(whole.snapshotRecords, whole.hardState.GetCommit())
	if start == nil {
		return nil, errors.New("it has no committed snapshot record")
	}
	log, err := wal.OpenForRead(zap.NewNop(), walDirectory, start)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil && !errors.Is(err, wal.ErrSnapshotNotFound) { // The record can precede the segment that has its index.
		return nil, err
	}
	if lastIndex := start.GetIndex() + uint64(len(entries)); lastIndex < whole.hardState.GetCommit() {
		return nil, fmt.Errorf("its entries end at index %d, expected at least the commit index, %d", lastIndex, whole.hardState.GetCommit())
	}
	return whole.snapshotRecords, nil
}

// findStartSnapshot returns the committed record with the highest index, or nil. etcd starts from the committed record
// that was written last, and that is an older one if a snapshot of its own raced with one from the leader.
func findStartSnapshot(records []*walpb.Snapshot, commitIndex uint64) (start *walpb.Snapshot, isLast bool) {
	for _, record := range records {
		if record.GetIndex() > commitIndex {
			continue
		}
		if isLast = record.GetIndex() >= start.GetIndex(); isLast {
			start = record
		}
	}
	return start, isLast
}

func decodeSegments(walDirectory string, names []string, afterIndex uint64) (*logTail, error) {
	readers := make([]fileutil.FileReader, len(names))
	for index, name := range names {
		file, err := os.Open(filepath.Join(walDirectory, name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		readers[index] = fileutil.NewFileReader(file)
	}
	tail := &logTail{afterIndex: afterIndex, hardState: &raftpb.HardState{}}
	decoder := wal.NewDecoder(readers...)
	for {
		var record walpb.Record
		err := decoder.Decode(&record)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			// Only the last segment can end in a partly written record.
			if tail.isTorn = errors.Is(err, io.ErrUnexpectedEOF); tail.metadataCount == len(names) {
				return tail, nil
			}
			err = fmt.Errorf("%d of %d segments could be read: %w", tail.metadataCount, len(names), err)
		} else if err == nil {
			err = tail.applyRecord(&record, decoder)
		}
		if err != nil {
			return nil, fmt.Errorf("decode the write-ahead log in %s: %w", walDirectory, err)
		}
	}
}

// applyRecord checks that the content of record suits its type, which no checksum covers.
func (t *logTail) applyRecord(record *walpb.Record, decoder wal.Decoder) error {
	switch record.GetType() {
	case wal.CrcType:
		if previous := decoder.LastCRC(); previous != 0 && record.Validate(previous) != nil {
			return wal.ErrCRCMismatch
		}
		decoder.UpdateCRC(record.GetCrc())
	case wal.MetadataType:
		previousID := t.metadata.GetClusterID()
		if err := decodeRecord(record, &t.metadata); err != nil {
			return err
		}
		if t.metadataCount++; t.metadataCount > 1 && t.metadata.GetClusterID() != previousID {
			return wal.ErrMetadataConflict
		}
	case wal.EntryType:
		entry := &raftpb.Entry{}
		if err := decodeRecord(record, entry); err != nil {
			return err
		}
		if entry.GetType() != raftpb.EntryNormal && (entry.GetType() != raftpb.EntryConfChange || len(entry.GetData()) == 0) {
			return fmt.Errorf("entry %d has type %s and %d bytes", entry.GetIndex(), entry.GetType(), len(entry.GetData()))
		}
		t.appendEntry(entry)
	case wal.StateType:
		state := &raftpb.HardState{}
		if err := decodeRecord(record, state); err != nil {
			return err
		}
		if minTerm := max(t.hardState.GetTerm(), foundingTerm); state.GetTerm() < minTerm {
			return fmt.Errorf("a hard state has term %d, expected at least %d", state.GetTerm(), minTerm)
		}
		t.hardState = state
		t.commitSnapshot()
	case wal.SnapshotType:
		snapshot := &walpb.Snapshot{}
		if err := decodeRecord(record, snapshot); err != nil {
			return err
		}
		if len(record.GetData()) == 0 {
			return errors.New("a snapshot record is empty")
		}
		t.snapshotRecords = append(t.snapshotRecords, snapshot)
		t.noteSnapshot(logPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()})
	default:
		return fmt.Errorf("a record has the unknown type %d", record.GetType())
	}
	return nil
}

func decodeRecord(record *walpb.Record, message proto.Message) error {
	if err := proto.Unmarshal(record.GetData(), message); err != nil {
		return err
	}
	if len(message.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("a record of type %d has the fields of another type", record.GetType())
	}
	return nil
}

// appendEntry replaces the entries from the index of entry on.
func (t *logTail) appendEntry(entry *raftpb.Entry) {
	t.hasEntryRecord = true
	t.last = getEntryPosition(entry)
	if t.getEntry(entry.GetIndex()-1) == nil {
		t.entries = nil
	} else {
		t.entries = t.entries[:entry.GetIndex()-t.entries[0].GetIndex()]
	}
	if entry.GetIndex() > t.afterIndex {
		t.entries = append(t.entries, entry)
	}
}

func (t *logTail) noteSnapshot(snapshot logPosition) {
	// A snapshot from the leader supersedes uncommitted entries that conflict with it.
	if entry := t.getEntry(snapshot.Index); entry != nil && entry.GetTerm() != snapshot.Term {
		t.entries = nil
	}
	if snapshot.Index > t.pendingSnapshot.Index {
		t.pendingSnapshot = snapshot
	}
	t.commitSnapshot()
}

// commitSnapshot applies etcd's rule that a snapshot record counts once the commit index reaches it.
func (t *logTail) commitSnapshot() {
	if t.pendingSnapshot.Index <= t.snapshot.Index || t.pendingSnapshot.Index > t.hardState.GetCommit() {
		return
	}
	t.snapshot = t.pendingSnapshot
	if t.snapshot.Index > t.last.Index || t.snapshot.Term > t.last.Term {
		t.last = t.snapshot
	}
}
