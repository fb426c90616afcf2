package etcdserver

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Member is a controller in the cluster's configuration.
type Member struct {
	ID          uint64 `json:"id"`
	Name        string `json:"name"`
	PeerAddress string `json:"peer_address"`
	IsLearner   bool   `json:"is_learner"`
}

func convertMember(member *membership.Member) Member {
	address := strings.TrimPrefix(strings.Join(member.PeerURLs, ","), "https://")
	return Member{ID: uint64(member.ID), Name: member.Name, PeerAddress: address, IsLearner: member.IsLearner}
}

// diskState is what a member's disk claims. The zero value is an empty disk.
type diskState struct {
	ClusterID uint64      `json:"cluster_id"`
	MemberID  uint64      `json:"member_id"`
	Term      uint64      `json:"term"`
	Commit    uint64      `json:"commit"`
	Last      logPosition `json:"last"`
	// Members is the configuration after every change in the log.
	Members []Member `json:"members"`
	// IsDamaged is set if files exist but are unusable. The disk then counts as empty.
	IsDamaged bool `json:"is_damaged"`
	// IsRemoved is set if the cluster is known to have committed the removal of MemberID.
	IsRemoved bool `json:"is_removed,omitempty"`
}

func (s diskState) isEmpty() bool { return s.ClusterID == 0 }

// database describes etcd's key-value file.
type database struct {
	path    string
	applied logPosition
	members []Member
}

// disk is the data directory of a member whose etcd is not running.
type disk struct {
	state    diskState
	database database
	isTorn   bool
	// snapshotRecords are those of the whole write-ahead log.
	snapshotRecords []*walpb.Snapshot
}

// readDisk returns an error if dataDirectory has etcd's files but they are unusable.
func readDisk(dataDirectory string) (disk, error) {
	if _, err := os.Stat(datadir.ToMemberDir(dataDirectory)); errors.Is(err, os.ErrNotExist) {
		return disk{}, nil
	}
	result, err := readMemberDirectory(dataDirectory)
	if result.state.Commit == 0 && isFounding(dataDirectory) {
		return disk{}, nil
	}
	return result, err
}

func readMemberDirectory(dataDirectory string) (disk, error) {
	result, tail, err := readDatabaseAndLog(dataDirectory, datadir.ToBackendFileName(dataDirectory))
	if err == nil && tail.snapshot.Index > result.applied.Index {
		// etcd stopped while installing the leader's snapshot, and will complete that from this file.
		path := filepath.Join(datadir.ToSnapDir(dataDirectory), fmt.Sprintf("%016x.snap.db", tail.snapshot.Index))
		result, tail, err = readDatabaseAndLog(dataDirectory, path)
	}
	if err != nil {
		return disk{}, err
	}
	if !tail.isComplete() || tail.hardState.GetCommit() > tail.last.Index {
		return disk{}, fmt.Errorf("the write-ahead log ends at %s with commit index %d, and does not continue the database at %s",
			tail.last, tail.hardState.GetCommit(), result.applied)
	}
	snapshotRecords, err := checkLog(datadir.ToWALDir(dataDirectory))
	if err != nil {
		return disk{}, fmt.Errorf("read the write-ahead log: %w", err)
	}
	state, err := buildDiskState(result.members, tail)
	if err == nil && len(state.Members) == 0 {
		err = errors.New("the database and the write-ahead log name no member")
	}
	if err != nil {
		return disk{}, err
	}
	state.IsRemoved = hasRemovalFile(dataDirectory) || hasCommittedRemoval(state, result.members)
	return disk{state: state, database: result, isTorn: tail.isTorn, snapshotRecords: snapshotRecords}, nil
}

func readDatabaseAndLog(dataDirectory, databasePath string) (database, *logTail, error) {
	result, err := readDatabase(databasePath)
	if err != nil {
		return database{}, nil, err
	}
	tail, err := readLogTail(datadir.ToWALDir(dataDirectory), result.applied.Index)
	return result, tail, err
}

func readDatabase(path string) (database, error) {
	file, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return database{}, fmt.Errorf("open database %s: %w", path, err)
	}
	defer file.Close()
	result := database{path: path}
	err = file.View(func(transaction *bolt.Tx) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		// Reading a page past the end of the mapped file would end the process.
		if info.Size() < transaction.Size() {
			return fmt.Errorf("the file has %d bytes, expected at least %d", info.Size(), transaction.Size())
		}
		if err := checkBuckets(transaction); err != nil {
			return err
		}
		if meta := transaction.Bucket(schema.Meta.Name()); meta != nil {
			result.applied = logPosition{Term: decodeUint64(meta.Get(schema.MetaTermKeyName)), Index: decodeUint64(meta.Get(schema.MetaConsistentIndexKeyName))}
		}
		members := transaction.Bucket(schema.Members.Name())
		if members == nil {
			return nil
		}
		return members.ForEach(func(_, value []byte) error {
			var member membership.Member
			err := json.Unmarshal(value, &member)
			result.members = append(result.members, convertMember(&member))
			return err
		})
	})
	if err != nil {
		return database{}, fmt.Errorf("read database %s: %w", path, err)
	}
	return result, nil
}

// checkBuckets reads every key and value. bbolt has no checksums, and etcd ends the process at a corrupt page. So does
// bolt.Tx.Check, whose goroutines no caller can recover.
func checkBuckets(transaction *bolt.Tx) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page is corrupt: %v", cause)
		}
	}()
	return transaction.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		var previous []byte
		var entry mvccpb.KeyValue
		cursor := bucket.Cursor()
		for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
			if bytes.Compare(key, previous) <= 0 || !bytes.Equal(bucket.Get(key), value) {
				return fmt.Errorf("key %.40x of bucket %.40q is out of order", key, name)
			}
			if previous = key; bytes.Equal(name, schema.Key.Name()) && proto.Unmarshal(value, &entry) != nil {
				return fmt.Errorf("the value of revision %.40x is corrupt", key)
			}
		}
		return nil
	})
}

// decodeUint64 returns 0 for a key that etcd has not written yet.
func decodeUint64(value []byte) uint64 {
	if len(value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// buildDiskState combines the members as of tail.afterIndex or later with the log after that index.
func buildDiskState(members []Member, tail *logTail) (diskState, error) {
	members = slices.Clone(members)
	for _, entry := range tail.entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var err error
		if members, err = applyConfigurationChange(members, entry); err != nil {
			return diskState{}, fmt.Errorf("decode the configuration change at index %d: %w", entry.GetIndex(), err)
		}
	}
	return diskState{
		ClusterID: tail.metadata.GetClusterID(),
		MemberID:  tail.metadata.GetNodeID(),
		Term:      max(tail.hardState.GetTerm(), tail.last.Term),
		Commit:    tail.hardState.GetCommit(),
		Last:      tail.last,
		Members:   members,
	}, nil
}

func applyConfigurationChange(members []Member, entry *raftpb.Entry) ([]Member, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
		return nil, err
	}
	isChanged := func(member Member) bool { return member.ID == change.GetNodeId() }
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		return slices.DeleteFunc(members, isChanged), nil
	}
	var details membership.ConfigChangeContext
	if err := json.Unmarshal(change.GetContext(), &details); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(members, isChanged)
	switch {
	case details.IsPromote && index >= 0:
		members[index].IsLearner = false
	case !details.IsPromote && index < 0:
		members = append(members, convertMember(&details.Member))
	}
	return members, nil
}
