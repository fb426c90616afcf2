package etcdserver

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// overwriteKeyPage fills the root page of the keys with filler, from pageOffset on.
func overwriteKeyPage(member *testMember, pageOffset int, filler byte) {
	path := datadir.ToBackendFileName(member.config.DataDirectory)
	database, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true})
	testrequire.NoError(member.t, err)
	pageSize, pageNumber := database.Info().PageSize, 0
	testrequire.NoError(member.t, database.View(func(transaction *bolt.Tx) error {
		pageNumber = int(transaction.Bucket(schema.Key.Name()).RootPage())
		return nil
	}))
	testrequire.NoError(member.t, database.Close())
	content, err := os.ReadFile(path)
	testrequire.NoError(member.t, err)
	copy(content[pageNumber*pageSize+pageOffset:], bytes.Repeat([]byte{filler}, pageSize-pageOffset))
	testrequire.NoError(member.t, os.WriteFile(path, content, 0o600))
}

// Plain etcd panics or faults at every start with such a database.
func TestAMemberWithACorruptPageRejoins(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	cluster.writeKeys(members[0], 500)
	for _, pageOffset := range []int{0, 16, 64} {
		for _, filler := range []byte{0, 0x5a} {
			members[2].stop()
			overwriteKeyPage(members[2], pageOffset, filler)
			startMembers(members[2])
			cluster.expectAllKeys(members[2])
		}
	}
}

func TestAMemberWithACorruptEarlierLogFileRejoins(t *testing.T) {
	cluster, members := startTestCluster(t, 3)
	cluster.writeKeys(members[0], 10)
	members[2].stop()
	first := findFirstSegment(members[2])
	testrequire.NoError(t, os.Rename(first, filepath.Join(filepath.Dir(first), "0000000000000001-0000000000000000.wal")))
	// It is one record of 8 bytes that cannot be decoded.
	testrequire.NoError(t, os.WriteFile(first, append([]byte{8, 0, 0, 0, 0, 0, 0, 0}, bytes.Repeat([]byte{0xff}, 4088)...), 0o600))
	startMembers(members[2])
	cluster.expectAllKeys(members[2])
}
