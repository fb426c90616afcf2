package etcdserver

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// modelLog writes a random history through etcd's own writer, and keeps the log that it stands for.
type modelLog struct {
	t      *testing.T
	writer *wal.WAL
	random *rand.Rand
	// terms[i] is the term of the entry with index i. Entries up to installedIndex came in a snapshot.
	terms                        []uint64
	term, commit, installedIndex uint64
	// lastWrittenIndex exceeds the last index while entries that a snapshot superseded end the file.
	lastWrittenIndex uint64
}

func (m *modelLog) getLastIndex() uint64 { return uint64(len(m.terms) - 1) }

func (m *modelLog) save(entries ...*raftpb.Entry) {
	testrequire.NoError(m.t, m.writer.Save(&raftpb.HardState{Term: new(m.term), Commit: new(m.commit)}, entries))
}

func (m *modelLog) saveSnapshot() {
	testrequire.NoError(m.t, m.writer.SaveSnapshot(&walpb.Snapshot{Index: new(m.commit), Term: new(m.terms[m.commit]), ConfState: &raftpb.ConfState{}}))
}

func (m *modelLog) appendEntries() {
	var entries []*raftpb.Entry
	for range 1 + m.random.IntN(5) {
		m.terms = append(m.terms, m.term)
		entries = append(entries, &raftpb.Entry{Term: new(m.term), Index: new(m.getLastIndex()), Data: make([]byte, m.random.IntN(600))})
	}
	m.lastWrittenIndex = m.getLastIndex()
	m.save(entries...)
}

func (m *modelLog) applyRandomEvent() {
	switch m.random.IntN(8) {
	case 0: // A new leader overwrites uncommitted entries.
		m.term++
		m.terms = m.terms[:m.commit+1+m.random.Uint64N(m.getLastIndex()-m.commit+1)]
		m.appendEntries()
	case 1: // A new leader sends a snapshot, which may end inside the uncommitted entries.
		m.term++
		m.terms = append(m.terms[:m.commit+1], slices.Repeat([]uint64{m.term}, 1+m.random.IntN(8))...)
		m.commit, m.installedIndex = m.getLastIndex(), m.getLastIndex()
		m.saveSnapshot()
		m.save()
	case 2:
		m.saveSnapshot()
	case 3:
		m.commit += m.random.Uint64N(m.getLastIndex() - m.commit + 1)
		m.save()
	default:
		m.appendEntries()
	}
}

func TestReadLogTailMatchesModel(t *testing.T) {
	// The test is not parallel, because the segment size is a variable of package wal.
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 4096
	for seed := range uint64(20) {
		directory := filepath.Join(t.TempDir(), "wal")
		writer, err := wal.Create(zap.NewNop(), directory, nil)
		testrequire.NoError(t, err)
		writer.SetUnsafeNoFsync()
		model := &modelLog{t: t, writer: writer, random: rand.New(rand.NewPCG(seed, 0)), terms: []uint64{0}, term: 1}
		for step := range 60 {
			model.applyRandomEvent()
			model.term++ // A new term makes the writer flush its buffer.
			model.save()
			afterIndex := model.commit - model.random.Uint64N(min(model.commit, 10)+1)
			tail, err := readLogTail(directory, afterIndex)
			testrequire.NoError(t, err)
			expectedLast := logPosition{Term: model.terms[model.getLastIndex()], Index: model.getLastIndex()}
			isComplete := afterIndex >= model.installedIndex && model.lastWrittenIndex <= model.getLastIndex()
			if tail.last != expectedLast || tail.hardState.GetTerm() != model.term || tail.isComplete() != isComplete {
				t.Fatalf("seed %d step %d: after index %d the log ends at %s in term %d with completeness %t, expected %s in term %d with a snapshot at %d",
					seed, step, afterIndex, tail.last, tail.hardState.GetTerm(), tail.isComplete(), expectedLast, model.term, model.installedIndex)
			}
			for index := afterIndex + 1; tail.isComplete() && index <= expectedLast.Index; index++ {
				if term := tail.getEntry(index).GetTerm(); term != model.terms[index] {
					t.Fatalf("seed %d step %d: entry %d has term %d, expected %d", seed, step, index, term, model.terms[index])
				}
			}
		}
		testrequire.NoError(t, writer.Close())
	}
}
