package etcdserver

import (
	"context"
	"errors"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// resume runs etcd without the disk guard, as a process does that continues from a memory snapshot or a pause.
func (m *testMember) resume() {
	server, err := New(m.config)
	testrequire.NoError(m.t, err)
	server.loadDisk()
	stopPeerServer, err := server.startPeerServer()
	testrequire.NoError(m.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	m.server, m.cancel, m.result = server, cancel, result
	go func() {
		err := server.runEtcd(ctx, nil)
		if stopPeerServer(); errors.Is(err, context.Canceled) {
			err = nil
		}
		result <- err
	}()
}

func TestResumedMemorySnapshotLosesNoKey(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	holder, resumed, lagging := members[0], members[1], members[2]
	restoreSnapshot := saveOldDisk(resumed)
	lagging.stop()
	cluster.writeKeys(holder, 10)
	crashMembers(holder, resumed)
	restoreSnapshot()
	resumed.resume()
	lagging.resume()
	waitUntilReady(resumed, lagging)
	client := resumed.server.NewClient()
	defer client.Close()
	keyCount := countKeys(t, client)
	expectedfailure.Run(t, "a member that resumes from a memory snapshot votes without the disk guard", func(t testing.TB) {
		if keyCount != cluster.keyCount {
			t.Errorf("the cluster has %d keys, expected %d", keyCount, cluster.keyCount)
		}
	})
}

func TestOnlyMemberKeepsTheValueBesideDamagedMetadata(t *testing.T) {
	_, members := startTestCluster(t, 1)
	member := members[0]
	client := member.server.NewClient()
	_, err := client.Put(t.Context(), testKeyPrefix, "value")
	testrequire.NoError(t, err)
	client.Close()
	member.stop()
	testrequire.NoError(t, useRecords(datadir.ToBackendFileName(member.config.DataDirectory), false, func(records *bolt.Bucket) error {
		var entry mvccpb.KeyValue
		revision, record := records.Cursor().Last()
		decodeErr := proto.Unmarshal(record, &entry)
		entry.Version ^= 4
		record, err := proto.Marshal(&entry)
		return errors.Join(decodeErr, err, records.Put(revision, record))
	}))
	startMembers(member)
	client = member.server.NewClient()
	defer client.Close()
	response, err := client.Get(t.Context(), testKeyPrefix)
	testrequire.NoError(t, err)
	entry := response.Kvs[0]
	if string(entry.Value) != "value" {
		t.Errorf("the key has the value %q, expected the intact one", entry.Value)
	}
	expectedfailure.Run(t, "a cluster of one does not detect damage to etcd's metadata", func(t testing.TB) {
		if entry.Version != 1 {
			t.Errorf("the key has version %d, expected 1", entry.Version)
		}
	})
}
