package etcdserver

import (
	"errors"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testrequire"
)

// A follower that applies nothing learns of its removal from the others' refusals, and stops before the change returns.
func TestFollowerConfirmsItsOwnRemoval(t *testing.T) {
	_, members := startTestCluster(t, 3)
	follower := members[0]
	if follower.isLeader() {
		follower = members[1]
	}
	transaction := follower.server.getRunning().etcd.Backend().BatchTx()
	transaction.LockOutsideApply()
	err := follower.server.RemoveMember(t.Context(), follower.config.getName(), func() error { return nil })
	transaction.Unlock()
	follower.cancel = nil
	testrequire.NoError(t, err)
	if err := <-follower.result; !errors.Is(err, ErrRemoved) {
		t.Fatalf("Run returned %v, expected %v", err, ErrRemoved)
	}
}
