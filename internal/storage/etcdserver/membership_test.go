package etcdserver

import (
	"errors"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// A follower that applies nothing learns of its removal from the others' refusals, and stops before the change returns.
func TestFollowerConfirmsItsOwnRemoval(t *testing.T) {
	_, members := startTestCluster(t, 3)
	follower := members[0]
	if follower.isLeader() {
		follower = members[1]
	}
	// A new cluster writes its version. Behind the lock, that entry would block the read that precedes the removal.
	etcd := follower.server.getRunning().etcd
	for etcd.ClusterVersion() == nil || etcd.ClusterVersion().Minor == 0 {
		testrequire.NoError(t, etcd.LinearizableReadNotify(t.Context()))
	}
	testrequire.NoError(t, etcd.LinearizableReadNotify(t.Context()))
	transaction := etcd.Backend().BatchTx()
	transaction.LockOutsideApply()
	err := follower.server.RemoveMember(t.Context(), follower.config.getName(), func() error { return nil })
	transaction.Unlock()
	follower.cancel = nil
	testrequire.NoError(t, err)
	if err := <-follower.result; !errors.Is(err, ErrRemoved) {
		t.Fatalf("Run returned %v, expected %v", err, ErrRemoved)
	}
}
