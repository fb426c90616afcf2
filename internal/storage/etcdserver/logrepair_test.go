package etcdserver

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// The log has what a snapshot from the leader, and then a late one of the member's own, leave behind. No other member
// could supply a copy.
func TestMisorderedSnapshotRecordsAreRepaired(t *testing.T) {
	cluster, members := startTestCluster(t, 1)
	member := members[0]
	cluster.writeKeys(member, 20)
	member.stop()
	walDirectory := datadir.ToWALDir(member.config.DataDirectory)
	stopped, err := readDisk(member.config.DataDirectory)
	testrequire.NoError(t, err)
	tail, err := readLogTail(walDirectory, 0)
	testrequire.NoError(t, err)
	metadata, err := proto.Marshal(&tail.metadata)
	testrequire.NoError(t, err)
	testrequire.NoError(t, os.RemoveAll(walDirectory))
	log, err := wal.Create(zap.NewNop(), walDirectory, metadata)
	testrequire.NoError(t, err)
	testrequire.NoError(t, log.Save(&raftpb.HardState{Term: tail.hardState.Term, Commit: new(uint64(10))}, tail.entries[:10]))
	for _, index := range []uint64{stopped.database.applied.Index - 1, 5} {
		configuration := &raftpb.ConfState{Voters: []uint64{stopped.state.MemberID}}
		testrequire.NoError(t, log.SaveSnapshot(&walpb.Snapshot{Index: new(index), Term: tail.getEntry(index).Term, ConfState: configuration}))
	}
	testrequire.NoError(t, log.Save(tail.hardState, tail.entries[stopped.database.applied.Index-1:]))
	testrequire.NoError(t, log.Close())
	for range 2 {
		startMembers(member)
		cluster.expectAllKeys(member)
		member.stop()
	}
}

// writeSmallSegments writes a log of several segments, with every type of record, and returns their paths.
func writeSmallSegments(t *testing.T, directory string) []string {
	// The callers are not parallel, because the segment size is a variable of package wal.
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 512
	const memberID = math.MaxUint64 / 3
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(memberID)), ClusterID: new(uint64(memberID + 1))})
	testrequire.NoError(t, err)
	log, err := wal.Create(zap.NewNop(), directory, metadata)
	testrequire.NoError(t, err)
	log.SetUnsafeNoFsync()
	for index := uint64(1); index <= 24; index++ {
		term := 1 + index/8
		entry := &raftpb.Entry{Term: new(term), Index: new(index), Data: make([]byte, index%4*20)}
		testrequire.NoError(t, log.Save(&raftpb.HardState{Term: new(term), Vote: new(uint64(memberID)), Commit: new(index)}, []*raftpb.Entry{entry}))
		if index == 12 {
			testrequire.NoError(t, log.SaveSnapshot(&walpb.Snapshot{Index: new(index), Term: new(term), ConfState: &raftpb.ConfState{Voters: []uint64{memberID}}}))
		}
	}
	testrequire.NoError(t, log.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	testrequire.NoError(t, err)
	return paths
}

// A log that passes must give etcd what the intact one does.
func TestDamageToEarlierSegmentsIsFound(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "wal")
	paths := writeSmallSegments(t, directory)
	readAsEtcd := func() (result []uint64) {
		snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
		if err != nil || len(snapshots) == 0 {
			return nil
		}
		log, err := wal.OpenForRead(zap.NewNop(), directory, snapshots[len(snapshots)-1])
		if err != nil {
			return nil
		}
		defer log.Close()
		_, state, entries, _ := log.ReadAll() // An error gives an empty or partial result.
		for _, entry := range entries {
			result = append(result, entry.GetTerm(), entry.GetIndex())
		}
		return append(result, state.GetTerm(), state.GetCommit())
	}
	expected := readAsEtcd()
	if _, err := checkLog(directory); err != nil || len(paths) < 3 || len(expected) != 2*12+2 {
		t.Fatalf("the intact log has %d segments, content %v and error %v, expected at least 3, 12 entries and none", len(paths), expected, err)
	}
	for _, path := range paths[:len(paths)-1] {
		intact, err := os.ReadFile(path)
		testrequire.NoError(t, err)
		checkDamage := func(description string, offset int, content []byte) {
			testrequire.NoError(t, os.WriteFile(path, content, 0o600))
			if _, err := checkLog(directory); err == nil && !reflect.DeepEqual(readAsEtcd(), expected) {
				t.Errorf("%s at offset %d of %s passes, and etcd reads %v, expected %v", description, offset, filepath.Base(path), readAsEtcd(), expected)
			}
		}
		// A frame is a length of 8 bytes, the record, whose second byte is its type, and padding.
		for offset := 0; offset < len(intact); offset += 8 + (int(binary.LittleEndian.Uint32(intact[offset:]))+7)/8*8 {
			checkDamage("a truncation", offset, intact[:offset])
			checkDamage("a truncation", offset+10, intact[:offset+10])
			for _, damagedOffset := range []int{offset, offset + 1, offset + 9} {
				for bit := range 8 {
					content := append([]byte(nil), intact...)
					content[damagedOffset] ^= 1 << bit
					checkDamage("a flipped bit", damagedOffset, content)
				}
			}
		}
		testrequire.NoError(t, os.WriteFile(path, intact, 0o600))
	}
}
