package etcdserver

import (
	"errors"
	"fmt"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// correctDatabase applies Config.NewCorrector to the database of a stopped etcd. That precedes the replay of the log,
// whose comparisons must give the same results as on the other members. A member that is alone has no other repair.
func (s *Server) correctDatabase() error {
	path := datadir.ToBackendFileName(s.config.DataDirectory)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || s.config.NewCorrector == nil {
		return nil
	}
	correct, recordsByRevision := s.config.NewCorrector(), map[string][]byte{}
	err := useRecords(path, true, func(records *bolt.Bucket) error {
		return records.ForEach(func(revision, record []byte) (err error) {
			var entry mvccpb.KeyValue
			if isDecoded := proto.Unmarshal(record, &entry) == nil; !isDecoded || mvcc.IsTombstone(revision) || !correct(&entry) {
				return nil
			}
			recordsByRevision[string(revision)], err = proto.Marshal(&entry)
			return err
		})
	})
	if err != nil || len(recordsByRevision) == 0 {
		return err
	}
	corruptionCounter.Inc()
	s.config.Logger.Error("the stored data is damaged, and is corrected by its checksums; check the disk and the memory", "value_count", len(recordsByRevision))
	return useRecords(path, false, func(records *bolt.Bucket) (err error) {
		for revision, record := range recordsByRevision {
			err = errors.Join(err, records.Put([]byte(revision), record))
		}
		return err
	})
}

// useRecords calls use in one transaction with etcd's records, which are in the order of their revisions.
func useRecords(path string, isReadOnly bool, use func(*bolt.Bucket) error) error {
	file, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: isReadOnly, NoFreelistSync: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("open database %s: %w", path, err)
	}
	transact := file.Update
	if isReadOnly {
		transact = file.View
	}
	return errors.Join(transact(func(transaction *bolt.Tx) error {
		if records := transaction.Bucket(schema.Key.Name()); records != nil {
			return use(records)
		}
		return nil
	}), file.Close())
}
