package etcdserver

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

func TestLocalReadGivesTheValueAtItsRevision(t *testing.T) {
	_, members := startTestCluster(t, 1)
	server := members[0].server
	client := server.NewClient()
	defer client.Close()
	first, err := client.Put(t.Context(), "key", "first")
	testrequire.NoError(t, err)
	_, err = client.Put(t.Context(), "key", "second")
	testrequire.NoError(t, err)
	revision := first.Header.Revision
	for offset, expected := range map[int64]string{0: "first", 1: "second"} {
		if entry, err := server.ReadLocalKey(t.Context(), []byte("key"), revision+offset); err != nil || string(entry.GetValue()) != expected {
			t.Errorf("revision %d has %v with error %v, expected %q", revision+offset, entry, err, expected)
		}
	}
	if entry, err := server.ReadLocalKey(t.Context(), []byte("absent"), revision); entry != nil || err != nil {
		t.Errorf("an absent key gave %v with error %v, expected neither", entry, err)
	}
	if _, err := server.ReadLocalKey(t.Context(), []byte("key"), revision+100); !errors.Is(err, mvcc.ErrFutureRev) {
		t.Errorf("a future revision gave error %v, expected %v", err, mvcc.ErrFutureRev)
	}
	members[0].stop()
	if _, err := server.ReadLocalKey(t.Context(), []byte("key"), revision); !errors.Is(err, errNotRunning) {
		t.Errorf("a stopped member gave error %v, expected %v", err, errNotRunning)
	}
}
